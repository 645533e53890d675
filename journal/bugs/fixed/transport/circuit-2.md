# circuit-2: a second dial that the proxy did not greet failed a send whose first dial worked

**Found by.** A model-run test behind a mock proxy that serves one connection at a time, on fed0e04. With one relay it was a regression of the fix of browser-4.

**How it showed.** The send exited with 3 after 18 s. The first dial would have connected after 20 s.

**Cause.** `dial_candidates` returned at any failure of the proxy, and dropped the dials that were still running.

**Fix.** Such a failure is ignored while an earlier dial runs, and since [upload-4](upload-4.md) its dial is repeated later. That of the oldest dial still ends the call, so a proxy that is down is reported as early as before.

**Cost.** If a proxy stalls one dial and then stops accepting, the error waits for the end of that dial.

**Test.** `slow_dial_succeeds_although_the_proxy_greets_no_second_dial`. With the fix reverted it failed after 18 s, with the second dial's error.
