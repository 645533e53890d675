# ops-6: Missing journal files counted as pruned after many views without a finalization

Found by a model-run test of the fix of [server-7](server-7.md). After 28 such views, the files of three that were not final were deleted, and neither the check nor the start noticed. No second signature was shown.

**Cause.** A file counted as pruned if any file was over 16 views newer, but the engine prunes only below a finalization. `synced-sizes` also held only 24 views.

**Fix.** Only a file that holds a finalization sets that bound, and the record holds every unpruned view. Pruning a file also drops the entries of earlier views, which a record from before a power loss may list.

**Wrong guess.** A first fix kept 250 views, which fill a page. After 270 views without a finalization, three deleted files went unnoticed again on real processes. The limit saved nothing: an entry has 16 bytes, and its file 8 KiB. Recording only the oldest view and a count would have missed a truncated file.

**Cost.** Beyond about 28 views the record exceeds a sector, so a power loss can tear it, and beyond 250 a kill can. It is then ignored. Each sync writes the whole record: 160 kB after 10,000 views without a finalization.

**Tests.** `missing_files_lose_their_views_after_many_views_without_a_finalization` and `missing_or_truncated_file_loses_its_view_when_the_record_exceeds_a_page` in `qcf-consensus`.
