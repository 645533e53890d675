# Mutation testing of voting and verification

## Problem

With release 0.1, the server's and the store's tests passed when voters executed no proposal, ignored
its view and parent and accepted replayed records, and when fsync did nothing. No test had a leader
that lied about a block, and a simulated power loss trusted the store's own account of what it had synced.

## Chosen mutations

Each was active alone on the rebuilt replica. All were compiled into one build, and selected by an
environment variable.

| Mutation | Simulation test that fails | Unit tests that fail |
|---|---|---|
| Voters ignore the view | `block_validity`: `LaterView` only | 1 |
| Voters ignore the parent | `block_validity`: `OtherParent` only | 1 |
| Voters execute no proposal | `block_validity`, both tests | 6 |
| Voters accept replayed records | `block_validity`, both tests | 1 |
| The same, from uncommitted ancestors only | `block_validity`, the ancestor's test | 2 |
| Voters ignore invalid work | `block_validity`: `InvalidWork` only | 2 |
| Voters ignore the block's time | `block_validity`: `TimeAheadOfClocks` only | 1 |
| Voters accept any repeated parent | `block_validity`: `RepeatedParent` only | 1 |
| A body need not match its header | None: execution compares the digest again | 2 |
| A directory's fsync does nothing | `power_loss` | Not run for the store |
| A file's fsync does nothing | `power_loss`, `random_faults` | Not run for the store |
| The fence lifts at once | `restore` | 3 |
| The engine's accusations block a peer | `liveness`, the missed penalty | Not run |

An invalid block must differ from a valid one in one rule only, or the comparison of headers refuses it
and hides the mutation. The leader therefore has the executor check a valid substitute in place of
each invalid record. The wrong and the repeated parent need a notarized block that is not committed, so
those runs drop the finalize votes. The repeated parent survived until its run did so.

## cargo-mutants

Version 27.1.0, with `--in-place` in a copy of the tree, and the mutated crate at `opt-level=0`:

```sh
cargo mutants -p qcf-server -f 'crates/qcf-server/src/ledger/*.rs' -f crates/qcf-server/src/replica/fence.rs -C --lib -- -- ledger:: fence::
cargo mutants -p qcf-server -f crates/qcf-server/src/replica/voter.rs -f crates/qcf-server/src/replica/chain.rs -C --lib -- -- voter:: chain::
cargo mutants -p qcf-protocol --file=crates/qcf-protocol/src/{checkpoint,receipt,merkle,mailbox,network}.rs -C --test=core -C --test=vectors
```

| Code | Mutants | Do not compile | Caught | Hang | Survived | Survive the added tests |
|---|---|---|---|---|---|---|
| Ledger and fence | 115 | 19 | 74 | 2 | 20, none in the fence | 2 |
| Voter and chain | 112 | 11 | 68 | 7 | 26 | 0 |
| Checkpoint, receipt, Merkle, mailbox, network | 233 | 78 | 126 | 2 | 27 | 3 |

Only these unit tests ran, so the simulation may have caught some of the survivors. Those that
mattered: a block of 8,193 records, an index of recent records that never expired or ignored a state
transfer, the chain's memory limits, the marks of saved blocks, the whole of `PageRequest::is_valid`,
and the validation of a handover's roster, with its proofs of possession.

The ledger's two survivors change the size of the reads with which `RecordIndex::collect` walks a log,
and not its result. The other three replace the getters `Frontier::get_length` and
`Network::get_relays`, which verify nothing.

The engine supervisor, the finalizer and the signing scheme were not mutated.

## What cargo-mutants does not try

It never removes a statement such as `require(condition, reason)?`, and most rules are written so.
Each reason was therefore disabled in turn inside `require`. In the ledger all 11 fail a test, after
the added ones. In the checkpoint, receipt, mailbox, network and roster code of `qcf-protocol`, 18 of 22
failed no test of that crate. Among them were the record count of a page, without which a server can
truncate a page under a valid proof, and the epoch of a transition, without which a retired roster can
certify a new one. `tests/core/rules.rs` now fails for each.
