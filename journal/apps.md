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
Its events arrive before decryption ends, so the label says Fresh only once no spooled page remains.

## Async bindings on their own runtime

UniFFI polls a future on the caller's thread, which would verify signatures on an app's main thread.
Each call is therefore a tokio task that is aborted when the foreign future is dropped. UniFFI 0.33's
Swift template has no cancellation handler, hence `cancel_pending_calls`.
