# upload-5: a send that an overloaded relay refused advises checking the device's connection (open)

**Found by** a model-run test without a quorum, in 2 of 72 sends.

**How it shows.** With two of four servers dead and the others paused for 0.5 s at a time, 2 of 40 sends said "check its connection", with the cause "the relays are overloaded". Without the pauses none of 40 did.

**Cause.** The relay did limit new operations, as its log says, because the remaining servers answered its probes late. So the cause is true. The advice is wrong: every failure before the servers has that one text.

**Left to try.** A text of its own for `RelayOverloaded`. No fix has been tried.

**Test.** `overloaded_relays_are_not_described_as_a_fault_of_the_device` in `qcf-client` is expected to fail.
