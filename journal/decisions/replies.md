# Replies

The server now finds the day's position, and the client verifies it ([read-stream.md](read-stream.md)). A send through mixes never searches a log ([sending.md](sending.md)).

## Problem
A source without an address must read an answer, both sides need one forward-secret session key, and
polling must not reveal the request.

## What seals a reply
| Option | Trial cost for each open request and record | After the reporter's identity key is seized |
|---|---|---|
| The request's secret alone | One AEAD | The reply can be read from the log |
| The secret and Diffie-Hellman | A subgroup check and a G1 multiplication | Nothing |
| **The same, with a keyed 4-bit hint in U** | One hash, and the above for 1 record in 16 | Nothing but a guess at which records are replies |

These costs are operation counts, not measurements. They matter for named requests, whose replies arrive in
the sender's own mailbox, where every open request is tried on every record. The hint needs no byte in the
record: the replier draws U about 16 times. Without the secret, U is still uniform.

The source must keep the request's scalar, which also opens the request itself. That follows from using
the records' own U for the exchange; it is erased when polling ends.

## Where polling starts
A reply cursor starts at a day boundary, but heads hold no times. Asking for the reply mailbox's head at
the time of the send would link the two. Adding a daily position to each head would change the agreed state.
Instead the client bisects the log by the expiries of single verified records: a record that expired before
midnight was agreed before midnight. The steps are powers of two, so the probes depend only on the day and
the log. It costs one 3 kB call for each doubling of the log above 32 records, once.

The same search bounds the part of a log that can hold a record of unknown outcome. A send therefore needs
no head before it submits, and its nonce goes out without a mailbox.

## Forgeries
A named request or notice whose proof fails is dropped, not shown as unverified: a forger gains nothing that
an anonymous request does not give. An honest sender whose registration has run out is stopped before sending.
