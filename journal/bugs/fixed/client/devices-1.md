# devices-1: the list of devices looked complete when it was not

**Found by** a model-run test.

**How it showed.** Just after a registration in the page, its list omitted an earlier device. No text said that an unknown device can have read tips from before its registration.

**Cause.** Only the command line read the notice archive after a registration, and the page's list ignored the profile's completeness.

**Fix.** Both call `Client::fetch_earlier_notices`. `Completeness::has_all_devices` says whether every notice has been read, and each list shows it. An unknown device is shown with `keys_start_ms`, the start of the first period that its keys open.

**Not chosen.** Hiding the list until it is complete would hide a known intruder during an outage.

**Test.** `device_list_says_what_it_lacks_and_what_an_unknown_device_can_read` in `qcf`'s end-to-end tests was seen failing without the fix.
