# A device's sleep was not seen as a suspension

**Found by** a model-run review of the code.

**Symptom.** By reading: a phone that slept between its reservation and its upload sent the envelope to a closed slot, which made it unknown.

**Cause.** Agreed time was estimated with the monotonic clock, which stands still while Linux, Android or iOS sleeps. SIGSTOP does not model that.

**Fix.** `SleepMeter` compares that clock with one that runs on and cannot be set: `CLOCK_BOOTTIME`, or Darwin's `CLOCK_MONOTONIC`. A checkpoint adds the sleep to its age, one
that arrives across a sleep is asked for again, and the checks of [network-3](../separate-mixes/network-3.md) follow. The wall clock was set aside, since no result may depend on it.

**Cost.** One more clock reading for each check. No time was measured.

**Tests.** Those of network-3, which simulate the difference between the two clocks. No real device was put to sleep. On real processes, 40 sends were stopped for 15 s at staggered
times, with a preloaded library that held the monotonic clock: 4 ended unknown before the fix, and all were saved after it.
