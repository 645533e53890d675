# clients-9: profiles in memory share one upload lock

**How it showed.** A model-run test of 0dcaf61f synced two of them in one process. The later one always reported `earlier_upload`.

**Cause.** A lock is named by a directory and an id. The id was a constant, and such profiles have no directory.

**Fix.** Their lock's id has the id of the profile.

**Cost.** None.

**Test.** `sync_of_a_profile_in_memory_holds_up_no_other`.
