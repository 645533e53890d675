# The library that computes the proof of work

**Problem.** In a profile at full size and 500 sends a second, Argon2 was about 45% of the time of a server's consensus threads. Every server makes four evaluations for each envelope.
RustCrypto's `argon2` 0.6 leaves its vector code to the compiler.

| Option | An evaluation, best of 3,000 on an AMD EPYC with AVX-512 | Verdict |
|---|---|---|
| `argon2` 0.6 | 89 µs | It still derives keys from passphrases and codenames |
| **`argon2-rust` 1.1, which selects AVX-512, AVX2, SSE2 or NEON at run time** | **44 µs** | Chosen |
| libsodium | Not measured | Its public interface fixes the salt at 16 bytes and the output at 16 or more, and released work has 32 and 8 |
| Each voter checks one of the four solutions, at random | A quarter, computed | One honest vote ends the others' checks, so a faulty leader could include underpaid envelopes |

**Cost.** The library is young, has unsafe code, and has had no audit. It gets only public input of a fixed size. A test compares 1,000 hashes with those of `argon2`, but only for the processor that runs it, and no ARM processor has.

**The price.** Honest senders now solve as fast as an attacker always could, so a request costs about 2 core-seconds on such a server. The difficulty is unchanged.

The meter charges 75 µs in place of 150. That also lets a peer's budget for `TransactionChecks` cover 89 envelopes a second in place of 53, which had capped 27 origins at about 1,440 (computed).
The simulation's starved server gets 500 sends a second in place of 300, which keeps its load of checks.

[The write path](../measurements/write-path.md) has the gain.
