# operator-204 and operator-205: two builds with different messages had one wire version

**Found by** a model-run test of the upgrade from 0dcaf61f. In a rolling upgrade honest peers blocked each other, and an earlier client misread the new manifests and called delivered sends refused.

**Fix.** The wire version is 6, so each side names the mismatch. **Cost.** Servers and relays upgrade together. The first script expects a rolling upgrade, and so still fails.

**Test.** `peer_of_another_version_is_counted_and_not_read_until_it_is_upgraded` now sends version 5.
