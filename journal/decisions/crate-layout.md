# Crates and the replica's modules

## The problem

Release 0.3.0 had 22 crates, five of them under 350 lines. `replica/` had 47 entries in one directory, and `qcf-client` an import cycle of 18 files around its profile. A model's review found that a newcomer reaches
the right crate, and then not the right module.

## What changed

| Before | After |
|---|---|
| `qcf-files`, `qcf-tasks`, `qcf-dial` | `qcf-io` |
| `qcf-gateway`, `qcf-admin` | `qcf-channel`, behind the feature `service`, so that the phone library does not link an HTTP/1 server |
| The storage engine in `qcf-client` | `qcf-profile`, which imports no type that it stores |
| The simulation's harness in the server's tests | `qcf-testing` |
| `replica/*.rs` | `consensus/`, `pending/`, `freshness/`, `signing/`, `recovery/`, `membership/`, `peers/`, `storage/` |

The review proposed five directories for the replica. What waits for a block, the attestations of reads, and the signing fence fitted none of them, and got their own.

## Not done

The review also proposed one crate for the cluster launcher and the mail sink. The launcher needs the server, and the tests of the server and of `qcf-mail` need the sink. Together they would make those tests build
the whole server, and in the server's case build it twice. The sink stays a crate, and the launcher stays in `qcf`.

`Replica` still has about 40 fields, and its methods are still spread over the directories. The grouping moved files and changed no logic.
