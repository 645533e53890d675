# operator-16: `server check` passed bad keys

**Found by** a model-run test of the operator's tools. It exited with 0 for a flipped bit in `terms`, and for a missing current share while a reshare was pending.

**Cause.** It read only the files that it needed, and its early return for a new server applied to every server with a pending handover.

**Fix.** It verifies the checksum of every key file, and takes the early return only for an identity outside the roster.

**Cost.** None measured or expected.

**Test.** `check_names_a_flipped_bit_of_the_share_and_a_restart_corrects_it` for the checksums. The missing share was shown on a cluster only.
