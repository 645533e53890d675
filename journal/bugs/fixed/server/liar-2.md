# liar-2: `damaged/` was deleted after the copy of an older state

Found by a model-run test with a lagging server.

**How it showed.** A server moved its store to `damaged/`, copied the state of the only running peer, which was 183 blocks older, and
deleted the directory with the saved records in it.

**Cause.** Any snapshot above the height at the start removed it, and that height is 0 after the move. A second damaged store was
also deleted outright, on the assumption that the first is the fuller one.

**Fix.** A server that starts with `damaged/` gets a nonce of its own into a block, and removes the directory at the first snapshot
at or above that block. Each further damaged store is kept too.

Comparing with the old store's height does not work, since both of its snapshots may be the damage. The fence's nonce does not
either: a server that resumes after a stall drops it, and one without keys draws none.

**Cost.** The directory stays up to one snapshot interval (10 s) longer, and for as long as no block is finalized.

**Test.** `tests/simulation/quarantine.rs`.
