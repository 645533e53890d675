# queue-204: after a key was abandoned, only the repeat of padding was confirmed

**Found by** a model-run test of [the scheduled upload](../../../decisions/scheduled-upload.md). Two profiles lost an upload, the operators abandoned the key, and both synced again in that slot. Only the writer then downloaded manifests.

**Cause.** A repeat needed only the same slot. The stored envelope was sealed to the old key, and the verdict was for the new one. A full later slot had the same effect on a long note.

**Fix.** Each upload stores the slots and keys that it could take, for padding too, in a new row of profile format 6. It is repeated only if the terms still offer all of them.

**Cost.** Any other lost upload waits for the end of its slot, and so does one that 0dcaf61f has stored.

**Test.** `lost_upload_is_not_repeated_while_a_later_slot_is_full_or_its_key_is_abandoned`.
