# ops-6: Missing journal files counted as pruned after many views without a finalization

Found by a model-run test of the fix of [server-7](bug-server-7.md). After 28 such views, the files of three that were not final were deleted, and neither the check nor the start noticed. No second signature was shown.

**Cause.** A file counted as pruned if any file was over 16 views newer, but the engine prunes only below a finalization. `synced-sizes` also held only 24 views.

**Fix.** Only a file that holds a finalization sets that bound, and the record holds 250 views, which fill its page.

**What remains.** A file that is over 250 files old and not final can still go missing unnoticed.

**Cost.** Beyond about 28 views the record exceeds a sector, so a power loss can tear it. It is then ignored.

**Test.** `missing_files_lose_their_views_after_many_views_without_a_finalization` in `qcf-consensus`.
