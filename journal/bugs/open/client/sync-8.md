# sync-8: a sync that loses every server midway can take 24 s (open)

**Found by** the promise check's scenario `outages` on b3127c9a, on a busy host. All servers were killed 0.7 s after a sync had begun. Its read was fresh, its upload unconfirmed, and it ended 24 s after the kill. The limit for a step is 12 s.
The other 231 checks of that rule held.

**Cause.** Not established. The time is that of two timeouts in a row. The pause before an upload counts against its timeout, except after a work window or on a link that seems slow, and that exception may have applied.

**Bound.** A sync's time budget ends it in any case.

**Test.** None. `sync_ends_one_timeout_after_its_terms_if_no_server_answers_its_upload` covers the ordinary case.
