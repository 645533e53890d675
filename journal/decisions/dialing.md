# Name lookups, dialing and failing proxies

## Problem
With peers listed by name and a name server that did not answer for the dead ones, healthy servers stopped
committing after 80 s. Each dial timed out after 2 s and was repeated, but its `getaddrinfo` call cannot be
canceled. The calls filled the 32 blocking threads that the vote journal shared. Relays, ceremonies, SMTP, IMAP
and clients resolved names the same way, and all tried a name's addresses one after another, so an IPv6 route
that dropped packets used up the whole timeout.

## Options
| Option | Verdict |
|---|---|
| More blocking threads | On paper: lookups start faster than they end, so any number fills |
| A small pool for lookups alone | On paper: dead names fill it, and live ones then wait behind them |
| `hickory-resolver`, which can be canceled | On paper: it bypasses NSS, VPNs' split DNS and a phone's resolver |
| **One thread for each name and family, shared by all callers** | Chosen. The roster bounds the threads |

The families are asked separately, because one call for both waits for a name server that drops AAAA queries.
That costs 50 ms where the AAAA answer is slower than the A answer, which the lab's phones met. A name that only
the hosts file has for IPv4 now causes an AAAA query, so `localhost` is never looked up. An answer is kept for 2 s,
only so that a retry gets the result of a slow lookup. Serving older answers would let a relay's name server give a
phone its own address, and recognize it on another network.

The test replaces `getaddrinfo` in its own program. At first it passed without the fix: it waited for a number of
lookups, and another test's lookups counted too. By itself it failed as it should.

## Behind a proxy
Tor's reply codes from 0xF0 on reach us as `UnknownAuthMethod`, which counted as a dead proxy and ended the call.
Now only a failure to connect, to speak SOCKS5 or to authenticate is the proxy's.

A fixed delay before dialing a second relay would be too long for a fast circuit, or would open several connections
on every 6 s link. The proxy's own connection takes at least one round trip, so its duration bounds that of the TLS
handshake. A hanging relay now costs 2 s plus twice that duration, where it cost 12 s.

## Suspension
A stopped process's monotonic clock runs on, so every timeout had expired when it resumed. Taking a late timer for
a suspension fails where no timer is running, so each operation has a heartbeat. The first test passed without the
fix, because the simulated response arrived in the same step as the timeout. It now loses that response.
