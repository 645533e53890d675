# batch-3: after a long outage, the list of devices understated what a device can read

**How it showed.** `qcf devices`, the page and `keys_start_ms` say since when an unknown device can read requests. A device that registered while the servers [kept a period longer](../../../../docs/reference/mixing.md#periods)
could read that period too, and the date omitted it. This was found by reading, after [batch-2](../client/batch-2.md).

**Cause.** A notice is sealed before the checkpoint that decides the extended tables, so it did not name them. A reader computed the first period from the notice's last one.
That also omitted the period that the schedule still retains in the first 3 minutes of a later one.

**Fix.** A claim names the oldest extended period whose key it asks for, and servers give no earlier key. The tokens sign it, and the notice carries it. The first retained period never decreases, so the
checkpoint at the start of a registration covers every later one. Other claims keep their encoding. A profile keeps the earliest period of all notices of one device, since a device can repeat its key and time in a second claim.

| Option | Why not |
|---|---|
| Use the extended tables of the header under which the reader finds the notice | It is right only for a reader who fetches before the extension ends |
| Use the first period of the reader's last checkpoint before the registration | A new profile has none, and one that was offline for long would overstate the exposure |

**Cost.** The named requests of such a registration hold 4 bytes less of a note.

**Test.** `a_registration_after_the_outage_gets_the_key_of_the_extended_period` in the simulation.
