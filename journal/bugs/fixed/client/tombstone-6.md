# tombstone-6: the manual said that a wipe stops no backup

**Found by.** A model's reading of the fix of browser-1.

**Cause.** A backup has its own operation, whose first dial reads the profile's proxy and is refused after a wipe. The sentence warned that a backup can leave after a wipe,
but could be read as a guarantee that it does.

**Fix.** docs/users/codenames.md states both cases. Its rule is unchanged: wipe only after `qcf codename` has exited with 0.

**Other options.** Connecting after a wipe would upload the note again although the user has just destroyed the profile, and without a check of its proxy.

**Tried.** Nine wipes, 0.3 to 2.5 s into a send. Two sends failed with 1 and left nothing to restore. The other seven were restored. None hit the interval between the two uploads.
