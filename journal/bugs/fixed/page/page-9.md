# page-9: a renewal raised an alarm that the owner could not clear up

**Found by** a model-run test of the page, in Chromium.

**How it showed.** A second device listed both registrations of the first as unknown. The first showed only its latest id, so the advice was to give up the address.

**Cause.** A renewal deleted the profile's earlier registration from its list.

**Fix.** A profile lists each of its registrations for as long as its keys open something, so every id that another device shows can be compared. The upgrade to format version 5 restores earlier ones from their notices.

Another device still has to mark each renewal. Trusting it by itself needs a link between the two registrations. A notice has 35 spare bytes, which hold no signature, and reusing the device key
would let whoever has a copy of an old profile and the email account register without any alarm.

**Cost.** None.

**Tests.** `tests::devices::renewed_device_shows_each_id_that_another_device_lists` in `qcf-client`.
