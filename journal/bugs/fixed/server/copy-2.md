# copy-2: a rejected second copy cancelled the gossip of the first

**Found by** a model's review of the fix of [copy-1](copy-1.md), by reading. No release had it.

**Cause.** A client's second copy of a deferred payload removed the deferral, and only then met the checks of its proof and of the queue's capacity. If it was rejected, this server never gossiped the payload, although the first request still waited for it.

**Fix.** The deferral is removed only once the payload is in the server's own queue.

**Test.** `a_rejected_second_copy_does_not_cancel_the_gossip_of_the_first` failed without the fix. It covers the unverified proof, and not the full queue.
