# tools-307: without creation times, a restored backup sent its queued note again

**Found by** a model-run test on real processes, on ext4 with inodes of 128 bytes. By a model's reading, Rust's library reports no creation time on Android or with musl either.

**How it showed.** `tar -x` replaced the profile, and the next sync delivered a note for the second time.

**Cause.** Without a creation time, the fix of [copy-1](copy-1.md) compared only the inode, and the new file got the one that the old had just freed. A missing counter was no sign, since a profile has none before its first sync.

**Fix.** Such a file gets a random id in an extended attribute, before the commit that stores it in place of the creation time. A new file gets another.

**Option set aside.** Calling `statx` directly would not help that file system, and older Android kills a process for it.

**What remains.** A backup that also restores the attributes, to the same inode, is part of [copy-2](../../open/client/copy-2.md).

**Test.** `new_file_with_the_same_inode_is_a_copy_without_a_creation_time` was seen failing without the id.
