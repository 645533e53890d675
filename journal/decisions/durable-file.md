# One type for checksummed files

## Problem

A model's review counted 26 bugs in the key directory, and five searches for a flipped bit. Each reader had its own answer to a missing, damaged or unreadable file, and several took an error for absence.

## Decision

`qcf_io::files::DurableFile` has the format of the released key files, so nothing is migrated. A read has four results: a value, absence (only `NotFound`), damage (a wrong checksum or a bad sector), and an error that says nothing about the content.

| Earlier copy | Now |
|---|---|
| Key files | `DurableFile` |
| The vote journal's pages, and `synced-sizes` | The journal is two `DurableFile`s ([vote-journal.md](vote-journal.md)). The reader of the earlier format calls the same `correct_bit`. |
| The relay's key | A new key is a `DurableFile`. A released key is text without a checksum, so only the network file can correct it, and that search stays. |
| The store's frames | Unchanged. They are parts of large files, and the linearity of their CRC finds a bit in linear time. The general search is quadratic: it checks the content once for each bit, so it stops at 96 KiB. |
