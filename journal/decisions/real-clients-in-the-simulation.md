# Real clients in the simulation

## Problem

The client's tests answered its calls from a mock of the servers, and the simulation drove replicas with mock clients. Each new
protocol needed two more mocks, and nothing in virtual time showed that the two real ends agree.

## Two runtimes, one clock

Replicas run on Commonware's deterministic runtime. The client, the request handler and the registrar use tokio's timers and tasks.
The options below were compared by reading the code; only the last was built.

| Option | Result |
|---|---|
| Make the client generic over a runtime and a random generator | An exact replay, but it changes most files of two crates, and lets a caller seed keys |
| Run the replicas on paused tokio | Loses the exact replay of every existing seed |
| Step a paused tokio runtime after each step of the cluster | Chosen. No shipped code changes. The runtime is created with the first real client, so existing scenarios do not have it. |

Tokio does not advance a paused clock while a blocking task runs. The registrar computes on rayon and sends mail over a socket, neither
of which tokio sees, so a loaded host would let simulated timeouts fire first. A registration request therefore runs inside a
blocking task that ends when the mail queue is empty.

The price is that a run with real clients does not replay exactly. `docs/development/simulation.md` lists the causes.

## Where the tests are

They stay in `qcf-server/tests/simulation`. An integration test links the same build of `qcf-server` as `qcf-testing` does, so the
dev-dependency cycle compiles nothing twice, and the documented commands keep working. Unit tests inside `qcf-server` or `qcf-client`
must not use `qcf-testing`, whose types come from the other build of their crate.

The first version enabled the test features of its dependencies unconditionally. As a workspace member it would have unified them into
`qcf` in a plain `cargo build`, so they are now behind the feature `simulation`.
