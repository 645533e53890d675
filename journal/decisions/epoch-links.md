# Old network files, and relays that hide servers

## Links

**Problem.** A client asked the server that showed a new epoch for one link per round trip, and stored none if the
call failed. With a file six epochs old, a send through a proxy at 600 ms was refused after 12 s. With no
server of the old roster left it had nobody to ask, although the relays held the chain.

| Option | Verdict |
|---|---|
| Links in bulk from the server | Fails once the roster is replaced. A false epoch also makes the client react at once, which measures its link |
| The client's epoch in each request, and links in the response | Shows every server a property of the client, and lets a server choose the response's size |
| **The relay's greeting names its epoch, and only the relay supplies links** | Chosen. It costs no round trip when the file is current, and one for each MiB when it is not |
| The relay asks a server when a client asks it for an unknown epoch | The same measurement, one hop later. The relay polls on its own schedule instead, every 0.2 s in place of 0.5 |
| Send only the changed parts of each configuration | Not built. It shrinks a change of parameters, but a reshare replaces every signing key |

Seven servers, one run each, on a loaded machine; the proxy is that of [slow-links.md](slow-links.md). The
founding file, after 200 changes of the parameters and the replacement of all seven servers in four more:

| Link | 0.1, after 10 epochs | 0.2, after 204 epochs: 529 kB |
|---|---|---|
| Direct | Refused after 12 s | Saved in 1.9 s |
| 0.6 s | Refused after 12 s | 4.7 s |
| 6 s | Refused after 12 s | 31.1 s, one round trip more than with a current file |
| 0.6 s and 32 kbit/s | Refused after 12 s | 139 s |

A profile verifies its stored links again in each process: the next direct send took 1.1 s in a debug build,
against about 0.5 s at epoch 0.

## Relays that hide servers

**Problem.** A relay that answered 502 for all servers but one got every operation sent to that server.

Reports of up to f servers can be true, and f servers can cause them, so the client cannot act earlier without letting
servers move it between relays. Past f it leaves. A missing key, a 404 and a response that does not decrypt count
like a 502. Silence is the same attack without a report: hedging would reach the chosen server within a second on a
small network. So a request waits at f + 1 silent servers, one of which is honest, and leaves after 20 round trips.
Reports and silence are counted apart: with 13 dead servers, one slow response would otherwise stop all hedging.

With four servers, a steering relay is now asked for at most two of them, and for none if its key list is short. The
relay keeps f + 1 draws. With 13 colluding servers of 40 it will almost always find one, so this protects against one or a
few colluders, and no further.

A real outage looks the same at every relay. After three, the operation returns to those that it left, so that
a stale read works and an outage does not multiply the handshakes by the number of relays.

**A bug that the test found.** The claimed epoch was one number for the operation. A relay claimed a false epoch and was
left, but its claim stayed; the honest relay could not prove it and was left too, and the operation failed. A claim now
belongs to its relay.

## Closing

Connections lived in a pool until 30 s of idleness, or until the process ended, which was after decryption. The
operation now owns them. An explicit `close` on the transport was the alternative, but a wrapper that forgot to
forward it would leak silently.
