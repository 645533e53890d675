# Reporting a version mismatch

## Problem
Servers of two builds connected, could not decode each other's messages, and blocked each other as violators. A
client of another build retried a TLS alert for 12 s. Both builds called themselves 0.1.0.

## Options
| Connection | Option | Verdict |
|---|---|---|
| Peers | A new handshake namespace | On paper: a mismatch looks like a forged signature |
| Peers | A version before the handshake | On paper: anyone could make a server log that a peer must upgrade |
| Peers | **The first encrypted frame** | Chosen. It is authenticated and costs no round trip. A first frame without a version is from version 2 |
| Clients | The ALPN value `qcf/3` | On paper: the alert is not authenticated and has no number, so any router could tell a source to install "an upgrade" |
| Clients | **Offer the old ALPN values too; put the version in the greeting** | Chosen |

One relay must not end an operation by claiming another version. The client stops at once only if no relay connects
and most of them claim it.

## With the build of 2f3b8f5
| Case | Result |
|---|---|
| New client, old relays | Refused after 0.1 s, with both versions named |
| Old client, new relays | `426 Upgrade Required`: at once from `status`, after 12 s from `send`. It retries every error, and a status is the only text that a relay can make it print |
| One new server among three old | It logged two of them within 0.4 s and blocked none. The old three kept committing. It had not seen the third after 6 s: an old server shows its version only on its own dials |

A mixed network cannot be made to work without keeping the old protocol, so the runbook upgrades everyone together.
