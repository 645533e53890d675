# resize-2: `server check` passed a record that marks the server as restored

**Found by** a model-run test of the fix for [recheck-5](../../open/server/recheck-5.md).

**How it showed.** With `votes/synced-sizes` overwritten, the check said "no file is damaged". The next start wrote the restore mark.

**Cause.** The check loaded the record with the function that turns every error into an empty record.

**Fix.** It fails if two reads, 100 ms apart, find the record damaged or unreadable. One read could overlap a write of a running server.

**Cost.** None.

**Test.** `check_fails_for_a_damaged_record_and_only_for_inaccessible_entries_of_the_server`. It was not run without the fix; a script with the same steps was, and failed.
