# client4-6: a running watch never warned of a device whose notice another command had listed

**Found by** a model-run test of the clients, on 95351c0.

**How it showed.** A `qcf sync` read the notice of an unknown device first. The watch beside it printed no warning.

**Cause.** The watch read the unmarked devices only at its start and for its final JSON.

**Fix.** It reads them after each poll, and warns once of each.

**Cost.** One more read of the profile for each poll. A notice that the watch lists itself also gets the warning on standard error.

**Test.** `watch_warns_of_a_device_whose_notice_another_command_has_listed`, which failed without the fix.
