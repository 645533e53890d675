# inbox-6: `wipe` refused a profile without its first two pages

**Found by** a model-run test of the fixes to the page and the inbox.

**How it showed.** After the first 8 KiB were lost, the rows stayed on the disk.

**Cause.** The fix of [client-4](client-4.md) took all signatures from those pages.

**Fix.** A file without SQLite's magic also counts if any page has the header of a row of one of the profile's tables, which is 64 bits or more.

**Cost.** A foreign file without the magic is read to its end before it is refused.

**Test.** `damaged_or_partly_wiped_profile_is_wiped`.
