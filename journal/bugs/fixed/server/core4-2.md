# core4-2: a bad sector in `keys/network.toml` stopped every start

**Found by** a model-run test that injected EIO into a server's reads.

**Cause.** Only invalid content counted as damage in that file ([review-6](review-6.md)).

**Fix.** A media error counts as damage too, so the server ignores the file and writes it again.

**Cost.** None.

**Test.** `unreadable_saved_transitions_fail_no_start_and_the_next_save_heals_them` in `qcf-server`, seen to fail without the fix.
