# Bindings and the local page

All figures are from the dev profile on a 32-core machine at a load average near 100, so differences
of a few hundred milliseconds in network calls are noise.

## A large inbox

The library could only list the whole inbox. At 100,000 messages that took 2.4 s through
`qcf inbox --json`, 1.4 s through Python and 1.1 s through Kotlin.

| Option | Result |
|---|---|
| Keep the inbox in the page's memory | Not built. It needs invalidation when another command writes, and does nothing for apps |
| Decrypt one page of 50 rows, by `OFFSET` on the index of row kinds | Chosen. First page 14 ms over HTTP, last page 21 ms; 7 ms through Python |
| A cursor instead of an offset | Not built. It would save the 7 ms between those pages, and SQLite reuses the highest row id after a deletion |

Paging created two problems:

1. A flood of requests pushes the notice of a foreign registration off the first page, which defeats
   its purpose. Notices now have their own row kind, and every page carries the foreign ones. An
   encrypted profile therefore shows how many notices it holds.
2. The full listing also ran SQLite's integrity check, which a page must not. I first moved it into the
   bindings' `Client.open`. That was a wrong guess: it became the worst gap, 375 ms at 100,000 messages
   against 3 ms at 10, on every background wake-up. As a separate call, opening takes 7 ms. `qcf ui`
   still checks once at launch.

A first fetch of 100,000 real messages from 4 servers took 10.5 s through Python, of which 0.9 s came
after the last progress event, and 10.1 s through the page. Meanwhile the page answered in 23 ms at the
median and 360 ms at most. A time budget of 1 s ended after 2.2 s, since one batch on 32 threads is large.

## The token is in the path

The usual design exchanges the launch token for a cookie. But cookies ignore ports, so any other local
server that the browser visits would receive it. A token in the path needs no cookie, also serves
against cross-site posts, and keeps links relative. It stays in the browser's history, but dies with
the process.

## When the page fetches

Fetching on each page load would tell the relay when the reporter reads. The page runs `watch` instead.
The label comes from the profile's [stored completeness](completeness.md).

## Async bindings on their own runtime

UniFFI polls a future on the caller's thread, which would verify signatures on an app's main thread.
Each call is therefore a tokio task that is aborted when the foreign future is dropped. UniFFI 0.33's
Swift template has no cancellation handler, hence `cancel_pending_calls`.

### Exiting after a call

The Python example aborted at exit in 2 to 8 runs of 100. The library's thread woke the event loop and gave up the GIL
while still inside that callback. The main thread then finalized the interpreter, and CPython ends a thread that asks for
the GIL by then with `pthread_exit`, which cannot unwind tokio's frames. A listener of a cancelled call had the same race.

| Option | Verdict |
|---|---|
| A `shutdown()` call, or an `atexit` hook in a wrapper module | Existing programs would not use it |
| A call ends only after its wake callback and its listener have returned | Chosen. The app's thread waits for the rest of one callback, or of one poll after a cancellation |

## Release builds, all interfaces

Medians in ms for a profile of 10 / 100,000 messages, against 4 local servers with the default relay delay, on 32 shared
cores at a load of about 35. The network calls vary by 100 ms or more between runs and do not depend on the inbox.

| | A page of 50 | Fetch, nothing new | Send |
|---|---|---|---|
| Command line | 9 / 9 | 349 / 237 | 602 / 551 |
| Library | 0.07 / 0.4 | 285 / 262 | 451 / 596 |
| Python | 1.4 / 8 | 302 / 223 | 564 / 511 |
| Kotlin | 1.7 / 7.5 | 181 / 344 | 454 / 594 |
| `qcf ui` | 4 / 10 | 264 / 302 | Not timed |

`qcf ui` starts in 18 / 358 ms, because it checks the profile's integrity first.

## What scripts and pasted input found

Over 150 command lines, clean and malformed, were run against real clusters, with servers and relays paused or stopped,
periods of 1 s, and clocks that were 3 days slow, 56 years slow and 100 years fast. These failed:

| Input | Result | Now |
|---|---|---|
| `mailto://ada@news.example` | Read as `//ada@news.example`, which would get a receipt and never arrive | Refused |
| `cluster status` with 12 of 40 killed | A killed leader, with a null `pid`, in 8 of 60 calls | It waits for an active one: 0 of 60 with 13 killed |
| `cluster status` without one server's `config.toml` | Failed as a whole | Shows that server as down |
| `--socks5 9050`, `--socks5 socks5h://...` | `refused` after 12 s | Exit code 2; accepted |
| A passphrase file that ends in a blank line | A wrong passphrase | The same passphrase |

Reading the code found four more: a deletion that stopped halfway at an unknown id, `cluster up` overwriting a
`founding.toml`, `cluster start` leaving the relays stopped after `down`, and the demo using the user's `QCF_SOCKS5`.
