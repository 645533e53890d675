# After a long outage, the list of devices understates what a device can read (open)

**Symptom.** `qcf devices`, the page and `keys_start_ms` say since when an unknown device can read requests. A device that registers while the servers [keep a period longer](../docs/mixing.md#periods)
can read that period too, and the date omits it. The warning about the device itself is given. This was found by reading, after [batch-2](bug-batch-2.md), and has no test.

**When.** After an outage of over an hour, a period outlasts the schedule by the length of the outage, or by a whole period at most. Only a registration in that time is affected.

**Cause.** A notice is sealed before the checkpoint that decides the extended tables, so it does not name them. A reader computes the first period from the notice's last one.

| Option | Why it is not done |
|---|---|
| Use the extended tables of the header under which the reader finds the notice | It is right only for a reader who fetches before the extension ends |
| Put the first extended period into the claim, and have servers give no earlier key | It is exact, but changes the signed format of claims and notices |

**Until then,** assume that an unknown device can read every request that the servers held when it registered.
