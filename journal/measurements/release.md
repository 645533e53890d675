# What release 0.2 was run on

Fixtures show that old files open. They do not show that the upgrade steps work between machines, that the phone library works on a
phone's architecture, or that an installation works outside a checkout. A model ran each of these once.

## The upgrade
Six one-core virtual machines: four servers, a relay, and the clients with a mail sink. The binary of 5630b59 founded the network by
the ceremony, registered a reporter, and saved a reply and a request that nobody fetched. The new binary was of 6ca69da, and every
configuration file stayed as it was.

| Step | Result |
|---|---|
| Two servers upgraded, one after SIGKILL | Each named both old peers and their version. A new client named the old relay's version at once |
| The other two, one after SIGKILL, and the relay | All four active within 20 s. Both receipts of 0.1 verified, and both unfetched messages arrived, the reply with its session key |
| A send before the mixes | Refused, with the cause |
| A mix on each server's machine, listed by a change with slots of 10 s | A reply to the request of 0.1, a new request and a registration succeeded |
| A client of 0.1 | Failed after 12 s with `NoApplicationProtocol`, which does not say "version". The runbook lists it |

The same steps passed from the binary of 2f3b8f5, on one machine.

## Arm
No prebuilt standard library of Rust 1.95 for aarch64 was available, so `.ci/test-arm` builds it from conda-forge's `rust-src`.
371 Rust tests, the statically linked C program and the 13 Python tests passed without a change to the library. Under QEMU's default
processor the client's tests had not ended after 40 minutes of CPU time; as a Cortex-A76 they took 513 s. Emulation on x86-64 does not
reorder memory accesses as Arm does, and says nothing about speed.

## Installation
`cargo install --git` built c10a7d1 with and without `--locked`, and both binaries ran the demo on 4 servers. In a minimal Debian 12
root, each package installed in place of the one before, and the client's registered, sent and fetched as an ordinary user. The
systemd units were not started.

| Package | Stripped binary | Cargo packages |
|---|---|---|
| `qcf` | 48 MB | 444 |
| `qcf-operator` | 38 MB | 443 |
| `qcf-client` | 23 MB | 278 |

## Duplicate packages in the phone library
Four remain in two versions: `async-channel`, `event-listener`, `base64` and `thiserror`. The latest `async-imap` needs the second
version of each. All versions of the four together have 32 kB of symbols in the Arm development build. Removing them takes an IMAP client
and a SOCKS5 client of our own, so they stay, and `.ci/check-phone-duplicates` fails on a fifth.

## Verification errors
About 100 checks failed with a static string, which tests matched as text. One variant for each check would repeat five shapes, so
those are generic over a `Field`: a mismatch of numbers or of digests, a range, an increase and a duplicate. The others have variants of
their own. A mailbox's number and a position in a log are left out, because either identifies a reader's mailbox in a log file.
