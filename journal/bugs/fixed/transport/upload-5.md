# upload-5: a send that an overloaded relay refused advised checking the device's connection

**Found by** a model-run test without a quorum, in 2 of 72 sends.

**How it showed.** With two of four servers dead and the others paused for 0.5 s at a time, 2 of 40 sends said "check its connection", with the cause "the relays are overloaded". Without the pauses none of 40 did.

**Cause.** The relay did limit new operations, as its log says, because the remaining servers answered its probes late. So the cause was true. The advice was wrong: every failure before the servers had that one text.

**Fix.** `RelayOverloaded` has its own text, which advises trying again later. In the same test, 3 of 80 sends gave it, and none advised checking the connection.

**Cost.** None.

**Test.** `overloaded_relays_are_not_described_as_a_fault_of_the_device` in `qcf-client`. It was an expected failure until the fix.
