# Ordinary HTTPS between clients and relays

## Problem

Every ClientHello offered the ALPN value `qcf`, one cipher suite and raw public keys, so one firewall rule could list or block all users. A relay could
not stand behind a web server, and clients could not use an HTTP proxy. A saturated relay also sent a plaintext alert that no other server sends.

Three things had to survive: the two round trips before a cold client's first request, networks that list relays by address and key, and the promise
that no result depends on the device's clock.

## Decisions

| Question | Chosen | Set aside |
|---|---|---|
| How requests cross a web server | One `POST` each, to one URL. The route and the status are header fields, and the HTTP status is always 200. | A WebSocket or gRPC tunnel with the old channel inside: nginx 1.22 has no WebSocket over HTTP/2, and an inner TLS handshake adds a round trip. Real statuses: a dead relay's 502 from nginx would read as a dead server, and `proxy_intercept_errors` replaces the key in a 409. |
| Limits for one client behind nginx | A random session id from the client | `X-Forwarded-For`: it needs a list of trusted proxies, can be spoofed when that is wrong, and brings addresses into a process that has never had any. |
| The greeting's round trip | An HTTP/2 extension frame as 0.5-RTT data, only for a ClientHello like a client's. Behind a web server it is a request. | Always a request: one more round trip for everyone. Always the frame: every scanner would get 4 kB that identify a relay. Cached gateway keys link connections. |
| Entries with an address and a key | Any certificate, which the relay's key signs in the greeting | An Ed25519 certificate with that key: browsers cannot show the page, and a relay with a public certificate could not tell from the ClientHello which one a client needs. |
| Roots | Mozilla's, built in, and `QCF_CA_FILE` | The system's: an employer's interception would succeed, would see that she uses qcf and when she sends, and would be all her relays at once. It failed closed before. |
| A wrong clock | The relay signs its time with the session id, and the client checks the chain at that time if its own fails | Ignoring dates would accept the certificate of a domain's former owner for ever. |
| The wait notice | The first 3 bytes of the ServerHello's record, sent early | Dropping it: a saturated relay's clients would give up after 12 s, or a paused relay would hold them for 60 s. |
| Pings behind nginx | None to the relay | Requests as pings: with a site's header fields their answers exceed the 128 bytes below which a read is not data, so they would count as trickling. |
| Gateways | Unchanged | No client connects to one, and their addresses are public. |

## Wrong guesses

- The first version assumed that rustls sends an X25519 share beside the hybrid one, as browsers do, and gave relays no hybrid group. rustls 0.23.49 sends
  X25519MLKEM768 and P-384. The relay answered with a HelloRetryRequest, which the test of the first flight caught. Relays now take the hybrid share.
- AWS-LC generates both of those keys with its own generator, whose first call costs a phone about 100 ms. So the client makes the ML-KEM key with `ml-kem`,
  and the P-384 key from the system's random bytes.

## Measurements

`qcf-lab phone --records 200 --servers 4`, with a wrapper that gave the new build one relay in each of four setups in turn. The old build is the release
0.3.0 with its cluster's relays, and the new one a debug build. The chain has 2.6 kB, with RSA-2048 keys. The machine had a load of 60 to 200 on 32 cores, so
the reference phone's times are noisy, and only differences of a round trip mean anything. The slow link has 1 Mbit/s and 600 ms, without loss.

| Setup | Round trips before the first request | Reference phone: median (range) in ms | Slow link | Link bytes down / up, reference phone |
|---|---|---|---|---|
| 0.3.0; 20 and 16 runs | 2 | 1,048 (829 to 1,383) | 3,946 (3,891 to 4,002) | 123.3 / 3.7 kB |
| By address; 5 and 4 runs, as below | 2 | 1,068 (999 to 1,206) | 3,948 (3,896 to 3,997) | 125.2 / 5.3 kB |
| By URL, with the chain | 2 | 1,089 (827 to 1,455) | 3,809 (3,805 to 3,887) | 127.6 / 5.7 kB |
| Behind nginx 1.22 | 3 | 1,140 (1,071 to 1,384) | 4,260 (4,189 to 4,379) | 128.2 / 5.3 kB |
| By URL, through tinyproxy at the far end of the link | 3 | 1,450 (1,269 to 1,678) | 5,007 (4,866 to 5,126) | 93.9 / 5.0 kB |

The proxy costs more than its round trip. The probable cause is that a client behind a proxy asks for no padding, and that tinyproxy uses CUBIC. The relay's CPU time for the
larger handshake was not measured.
