# page-101: an owner whom an intruder had revoked was told that he was cut off

**Found by** a model-run test in Chromium. The red warning vanished, and the intruder's card said that he opens no later request, while he read every one.

**Cause.** His revocation is a new registration, which revokes his first one too. Its notice is encrypted under the new generation, so her profile saw only that the one unknown device was revoked.

**Fix.** While another device has revoked this profile, no revoked device counts as cut off: it has `may_have_later_keys`, and an unknown one keeps its warning in the library, the bindings, the commands and the page. Every page has a red warning that the revoking device reads each request, and both lists of devices have an entry for it.

**Rejected.** The archive has his notice, but a read that only revoked devices make would show them to the servers. An entry with an invented id in `devices` would mislead scripts that compare ids.

**Cost.** After a colleague's revocation, the warning of a device that she has cut off stays until this profile has registered again.

**Tests.** `owner_whom_an_intruder_has_revoked_is_warned_of_him_in_chromium`, and `an_unknown_device_keeps_its_warning_unless_this_profile_has_made_the_revocation` in the server's simulation.
