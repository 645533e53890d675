# source-2: one slow relay stopped a watch's polls of all other mailboxes

**Found by** a model-run test of the clients.

**How it showed.** With one of three relays limited to 1 to 4 kB/s, a watch of 12 mailboxes made 26 to 50 of 108 expected polls, and almost none during a slow connection.

**Cause.** A regression of [user-3](user-3.md): a single slow connection counted as a slow link.

**Fix.** The link is slow only after slow polls through two different relays, or through the only one. A poll counts for the relay that it tried first, so leaving the slow relay does not blame the next.
In the same test, the watch then made 71 to 112 polls in six runs, and kept polling during slow connections.

A poll also held its admission while it waited for the profile's lock, so decryption could lengthen the time in which others were skipped. It is now admitted after that wait.
This part was found by reading. The wait's delay of the poll's own start is [store-2](store-2.md).

**Cost.** A slow link is recognized a poll or two later. Whoever slows the link or two relays can still pause all polls together.

**Tests.** `watch_keeps_its_schedules_although_one_relay_is_slow` and `poll_that_waits_for_the_profile_does_not_count_as_running_on_a_slow_link` in `tests::shared_link` of `qcf-client`.
