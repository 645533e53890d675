# https-109: a site without keep-alive cannot carry a relay

**Found by** a model-run test with nginx and `keepalive_timeout 0`. Every command failed after 12 s with "the connection was closed".

**Cause.** nginx then sends GOAWAY with its first response, which is the greeting.

**Done.** The error names keep-alive, and the manual lists it beside HTTP/2 as a need. `site_without_keepalive_is_named_as_the_cause` shows that.

**What remains.** Such a site is still unusable. To work, each request would need a TLS connection of its own under one session id, so a registration with 40 servers would make over a hundred handshakes.
Pings, the link's measurement and the pacing of uploads all belong to one connection. That was judged by reading, and not built.

**Test.** `site_without_keepalive_carries_a_read` is expected to fail.
