# page-7: the warning of an unknown device ended without trust

**Found by** a model-run test of the page, in Chromium.

**How it showed.** Deleting its notice ended the warning while the device was still unknown, and Stop trusting did not bring it back.

**Cause.** The warning came from the notices in the inbox.

**Fix.** It comes from the list of devices: one for each that is not trusted and whose keys open a retained period. `list_foreign_registrations` builds a stand-in for a deleted notice, so every interface and existing app gets it through the same field.

**Cost.** None.

**Tests.** `tests::devices::alarm_lasts_exactly_while_an_untrusted_device_has_live_keys` in `qcf-client`.
