# Fuzzing the decoders

One core for each target of `fuzz/`, on a shared machine at a load near 100. libFuzzer through
cargo-fuzz on stable Rust, so with overflow checks and debug assertions but no sanitizer. These are
short runs. The table gives each target's last run; none of those found anything.

| Target | Seconds | Executions |
|---|---|---|
| `address` | 201 | 1,763,867 |
| `ceremony_file` | 201 | 309,399 |
| `ceremony_message` | 201 | 13,374,273 |
| `intake` | 241 | 2,080,791 |
| `mail` | 241 | 530,049 |
| `message` | 201 | 3,001,378 |
| `network_file` | 201 | 664,282 |
| `oblivious` | 201 | 130,906 |
| `peer_message` | 201 | 5,953,916 |
| `receipt_file` | 150 | 1,657,078 |
| `store` | 241 | 183,123 |

## Findings

| Found by | Problem | Fix |
|---|---|---|
| `mail`, after 8,864 executions | A debug assertion in `mail-parser`, on a malformed nested message | Off for that crate in the dev profile; a release build never had it |
| An input that a model wrote after reading that crash | 130,000 nested `message/rfc822` headers (3.9 MB) overflowed the stack of code extraction. Anyone could have mailed that to a reporter. | Extraction uses `mailparse`, which limits depth and leaves attached messages closed |
| The test of nested proofs, once the dev profile optimized less | The proof parser survived 1,500 levels only because its stack frames were small | It runs on a thread whose stack is sized for the largest message |
| `receipt_file`, after 29,039 | Borsh accepted a set in any order, so one receipt had several encodings | Borsh's `de_strict_order` |
| `store`, after 2,700 | A snapshot with a valid CRC and an impossible log length panicked a read | The index checks lengths and the extent count against the file |

The fuzzer could not have found the stack overflow, because its inputs are a few kB. An iterative drop
was the first idea for it, but `mail-parser` also recurses, and copies the input for each level, when the
attached message is encoded. Raising the size limit of proofs from 64 to 256 kB made that copying take
2,173 MB for one message of 8,800 levels. So the proof's body is now read with `mailparse` too, in 12 MB
and without the thread.

One crash was the harness's own: a second valid receipt among the seeds broke the assertion that only
one record can be proved.

Not covered: DKIM signatures, the profile database, `roster.key`, the replica's state
inside a snapshot, the ceremony's outer frames and the Commonware encodings inside its messages.
Registration messages are decoded but not handled. Votes and registration messages have no seeds.

## The verifiers

Seven more targets cover what 0.4 added. Their seeds are valid messages, made with a test network's keys or taken from the simulation, and the program that writes the former checks that each verifies.
A fuzzer cannot pass a signature or a proof's challenge, so three targets also act as a liar with keys: they seal any plaintext, mix and decrypt any rows that decode, and sign altered evidence again.

Each had one core on a shared machine at a load of 100 to 1,400, with the dev profile and no sanitizer. **None found anything.** Edges are libFuzzer's, from the seeds and at the end.

| Target | Asserts | Seconds | Executions | Edges |
|---|---|---|---|---|
| `envelope` | No altered envelope verifies; every plaintext is a record | 201 | 157,158 | 2,540; 2,694 |
| `mixing_proof` | No altered shuffle, share list or check verifies; any rows can be mixed | 201 | 181,174 | 4,716; 4,973 |
| `mixing_dealing` | No altered key, dealing or complaint verifies, in a DKG or a reshare | 201 | 595,827 | 2,188; 2,395 |
| `master_dealing` | No altered announcement or proof verifies | 206 | 14,290 | 1,105; 1,303 |
| `evidence` | No file of the seven kinds blames an honest server | 301 | 104,423 | 9,222; 12,098 |
| `revocation` | No altered claim revokes; no suffix gives another list | 220 | 6,816 | 1,483; 1,786 |
| `long_note` | A text in up to four records arrives unchanged | 707 | 801 | 2,040; 2,449 |

`long_note` and `revocation` ran too few inputs to show much: Brotli's best quality and Argon2 are slow with coverage counters. No target gives a verifier a dealing whose proof is valid and whose values the fuzzer chose.

The twelve earlier targets ran again for 61 to 302 s each, with 31,887 to 1,699,413 executions, and found nothing. `note`, which decodes compressed notes, had 47,804.

## Typed and saved input

All 22 addresses of the acceptance list gave the expected result through `qcf address`. Of 79 variants
of a network file and of a server and a relay configuration (BOM, CRLF and so on), 50 gave the expected
result, none crashed or was misread, and 29 were refused with a cause. One of those was worth accepting:
`log_level = "INFO"`. Setting this up also showed that `qcf server check`, without a reachable relay,
compared the keys with the founding roster and advised a needless reshare. It now reads the key
directory's links.
