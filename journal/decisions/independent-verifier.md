# A verifier from the documentation

The question was whether `docs/reference/protocol.md` suffices to verify a receipt. A model wrote `verifier/`
from the docs and one generated network file, and committed it before reading any Rust. It verified
two live receipts, one through a link, on its first run, in 1.8 and 2.3 s.

| The docs lacked | Now |
|---|---|
| The pairing and its byte order: they named a `blst` function. Decryption worked at once only because the model knew that `blst` cubes the result. | Both are defined without a library |
| Any way to get an identity key out of a profile | `Profile::export_identity_key` and an example. It is no command, so that nobody is talked into running it. |
| Which epoch's layout sizes a table; the order of string sets; the proof of possession | Stated |
| Whether padding must be zero. The verifier guessed yes; qcf ignores it. | Stated, and the verifier follows |

The vectors take their keys from a stored real cluster and not from a seeded test network, whose keys
would change with the `rand` crate.

The stored servers have periods of 60 s, so their state is long expired today as it will be in years,
and the test behaves the same at any date. They run in one process over memory channels, because their
signed roster names fixed ports.
