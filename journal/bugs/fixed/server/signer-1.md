# signer-1: a sync in an ended epoch replaced the current epoch's `synced-sizes`

**Found by** a model's reading, and shown by a model-run test on real processes.

**How it showed.** In an outage, a server started with data from two epochs before and a damaged `keys/network.toml`, and so ran that epoch's engine. It then lost a vote file of the
current epoch, and did not notice. The path that was first suspected showed only in the test below: an engine stops between a write and its sync, and that descriptor is closed 32 files later.

**Cause.** The record covers one partition, and any sync in another replaced it.

**Fix.** A partition of an earlier epoch than the recorded one is not recorded.

**Cost.** A server that runs an ended epoch again cannot notice a missing file of that epoch.

**Test.** `missing_file_loses_its_view_after_a_sync_in_an_earlier_epoch` in `qcf-consensus`. Both cases were seen to fail without the fix.
