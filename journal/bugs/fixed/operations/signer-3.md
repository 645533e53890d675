# signer-3: `server check` passed a share that the server cannot erase

**Found by** a model's reading, and shown by a model-run test on real processes.

**How it showed.** The check exited with 0 for a share on a read-only mount, for an immutable one and, as root, for one of another owner. A failed erasure ends the server ([handover-1](../server/handover-1.md)).

**Cause.** It checked only that the key directory itself is writable.

**Fix.** The `keys` check fails for each of the three anywhere in `rosters/`. It takes the owner of `identity.key` for the server's user, and compares no owner if that is root.

**Cost.** A server that runs as root with another user's `identity.key` fails the check until its files have one owner.

**Tests.** `check_names_a_key_file_of_another_owner`, seen to fail without the fix, and `read_only_file_is_erasable_only_for_its_owner_and_root`. The mount and the immutable flag need privileges, and were run only on real processes.
