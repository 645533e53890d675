# inbox-7: the page blamed the user's connection for a protocol mismatch

**Found by** a model-run test of the fixes to the page and the inbox.

**How it showed.** Against relays of an earlier release, the inbox said to check the connection and the proxy.

**Cause.** `describe_outage` had one text for every failure of the link or the relays.

**Fix.** A mismatch has its own texts, with the side that must upgrade.

**Cost.** None.

**Test.** `version_mismatch_names_the_side_that_must_upgrade`.
