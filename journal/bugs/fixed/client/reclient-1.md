# reclient-1: an answered reply returned after a restore, if an earlier release had also deleted its request

**Found by** a model-run test of the fix for [tombstone-5](../../open/client/tombstone-5.md), on f62022d.

**How it showed.** cf182ff answered a reply, and deleted it and its request. After the upgrade, a restore brought the reply back.

**Cause.** A tombstone needs the request's key, which the upgrade no longer had.

**Fix.** A restore stores those tombstones too, once it has that key again. The answer must then still be in the outbox.

**Cost.** At a restore, one row for each answered and deleted reply and each restored request of its thread.

**Test.** `restore_brings_back_no_answered_reply_that_an_earlier_release_deleted_with_its_request`, which failed without the fix.
