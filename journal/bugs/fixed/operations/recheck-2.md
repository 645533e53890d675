# recheck-2: `server check` beside a handover failed in `permissions`

**Found by** a model-run test of the fix for [deploy-5](deploy-5.md), with slow directory listings. 19 of 76 checks failed on a healthy server.

**Cause.** The check read the mode of a listed entry that the server had removed meanwhile.

**Fix.** An entry that no longer exists passes. A dangling link still fails.

**Cost.** None.

**Test.** `entry_that_was_removed_since_its_listing_passes_and_a_dangling_link_fails`, seen to fail without the fix.
