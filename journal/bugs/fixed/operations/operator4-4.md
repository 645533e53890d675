# operator4-4: a removed server with a full disk kept its share

**Found by** a model-run test of the operator's tools. Six starts each logged the removal, and exited with the share on disk.

**Cause.** The erasure followed the write of the change, which needs a new file.

**Fix.** It also follows a failed write.

**Cost.** Until it learns of the change again, such a server starts as a member without keys.

**Test.** `a_removed_server_erases_its_keys_although_it_cannot_save_the_change`, seen to fail without the fix.
