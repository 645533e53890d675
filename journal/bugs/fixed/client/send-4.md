# send-4: `wipe` zeroed a linked archive that contained a profile

**Found by** a model-run test of the fix for [inbox-6](inbox-6.md), which had caused it.

**How it showed.** With `profile.db` as a link to a tar file of a document and a profile, the archive was destroyed.

**Cause.** The header of one row, at any offset, counted as a damaged profile.

**Fix.** That row must be in an aligned leaf page. A disk image has those too, so the rule applies to no symbolic or hard link.

**Cost.** A linked profile that has lost its first two pages is refused.

**Test.** `archive_or_linked_disk_image_that_contains_a_profile_is_refused` in `qcf-client`.
