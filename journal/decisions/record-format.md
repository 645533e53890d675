# The record format

The replay filter is now stored ([fast-start.md](fast-start.md)), and the work of a request is in its envelope ([passes.md](passes.md)). The record is unchanged.

**Problem.** Every phone downloads and tries every record of its mailbox, so each byte and each microsecond is paid about 977 times. The limit was 336 bytes with a 256-byte note.

| Question | Options | Choice |
|---|---|---|
| Group of U | G1 (48 bytes); G2 (96) | G1. The key is then in G2, where its pairing lines can be precomputed. |
| Chosen-ciphertext security | Fujisaki-Okamoto, 32 more bytes and a multiplication; a hashed KEM with an AEAD | The hashed KEM, with U and the identity in the KDF. |
| Expiry | Beside the record, dropped at commit; inside it, 4 bytes | Inside. The reader needs it as associated data. It also lets a server rebuild its replay filter from the logs alone, so that filter is neither stored nor transferred. |
| Version | A public byte; inside the plaintext and the labels | Inside: a public byte would split the anonymity set during an upgrade. |
| Subgroup check | Before each pairing; only after the tag verifies | After. Trial decryption runs at 0.965 to 0.985 times bare `blst` pairings. |
| Proof of work | In the record; beside it | Beside it. Phones never download it, and a sender can add it to the same record. |

The result is 328 bytes: 4 + 48 + 260 + 16.

The AEAD nonce is zero, so its key must never repeat. A notice's randomness comes from a seed and could be reused under a second expiry, so the key is derived from the associated data as well.

**Wrong guess.** Servers recognize a replay by the first 16 bytes of a record's id, and we assumed that a sender who finds a collision hurts only himself. The promise check showed that servers which had seen different halves of the pair could disagree on a block (`promise-check.md`).
