# Distributing gateway keys

## Problem

A client needs a server's current Oblivious HTTP key before its first request. Keys rotate, so that a
seizure opens little recorded traffic, and they change at every restart, because they are never on
disk. A server must not be able to recognize a client by its key, and the phone's clock cannot judge
whether a key is current.

## Options

| Option | Round trips before a cold client's first request | Fault |
|---|---|---|
| Keys in the network file | 2 | They cannot rotate |
| Ask each server, through the relay | 4 | A server gives each client its own key |
| Cache keys in the profile | 2, or 3 if outdated | A phone that was offline for hours always has outdated keys, and their age identifies it |
| Ask the relay for all keys | 3 | One round trip more than necessary |
| **The relay sends all keys with its TLS handshake** | **2** | 4.2 kB for each connection; not plain HTTPS |

TLS 1.3 lets the listener send data right after its first flight. That data goes to an unauthenticated
peer, which suits public keys. With 8-byte prefixes in place of identity keys the list is 4.2 kB instead
of 5.2 kB, out of the 16 kB that a fetch may spend beyond its records. A prefix collision only makes a
signature fail, and the client then asks for that key by its full identity. Signatures are verified
only for the servers that are called.

## Why a shared list is not enough

A server that rotates every few seconds could still learn from each request's key when its sender
connected, and so link the requests of one connection. Each request therefore names its whole key, and
the relay forwards only those under the current one. The one-byte key id of RFC 9458 would not do: a
server can reuse it for different keys. The refusal carries the current key, so the same rule handles a
restarted server in one round trip to the relay, with no dates in any key.

The cost is one repeated request for each open connection and server after a rotation, once an hour.

Cancellations get the relay's delay too. A client cancels all its hedges at the instant of the first
answer, which would otherwise show colluding servers that those requests belong together.
