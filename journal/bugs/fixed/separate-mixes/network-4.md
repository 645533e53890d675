# A suspension during the speed measurement counted as work

**Found by** a model-run test that stopped clients at random times.

**Symptom.** A send that was stopped for 45 s in its first 100 ms was refused: "no mix offers a slot that leaves the 11556.2s which this link and device need".

**Cause.** The one sample's wall time was multiplied by 80 or more.

**Fix.** The faster of two samples of half the size counts. Repeating only a sample that took over 3 s was set aside: a stall of 100 ms before the first evaluation
would still have counted as hours.

**Cost.** None in time. Under a changing load the estimate is a little lower, which at worst repeats the work for a later slot.

**Tests.** `suspension_during_the_measurement_does_not_count_as_work` in qcf-net.
