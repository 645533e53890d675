# Checking P10 from outside

**Problem.** The promise check ran on separate mixes. It excused a lost send whenever a mix of its route had lost a disk, or a kill had ended its upload,
and it took a period's deletion from the schedule alone.

**Excuses.** All of those are gone. A checkpoint now decides every outcome, so an unknown one is a violation unless its period is deleted. One limit is longer: after its upload, a
send waits 2 minutes for its outcome in an outage, as documented, where it was 27 s. Any other send, and one with `--no-wait`, keeps 27 s.

**A sender who is gone.** One more send for every five comes from a new profile, which is deleted when `--no-wait` reports Accepted. At first these replaced a fifth of the sends, which left
the rule `sizes` too few pairs. No receipt exists for them, so the rule compares
the id in that output with every honest disk, and the note with the recipient's last inbox.

**Retention.** The checker cannot see block times, so it has two bounds. The earliest deletion adds only outages that were certainly long enough. The latest adds every
interval without service, and a period after the first receipt of a later period, since batches finish in order. Reading the header's `Delay` would be exact, but it would trust the code under test.

**Records for the tests.** A run on a host with 168 runnable tasks on 32 cores kept every safety rule, and missed two time limits: the threads that mix have a niceness of 10, and
37 batches were waiting at most. So the earlier records stay for the rules that do not depend on the path, without their mixes' entries. With 104 runnable tasks the run passed, and that is the record for P10. A test now
evaluates only its own rule, which cut the tests' CPU time from 67 s to 20 s.

**Wrong guesses.** The longer wait was first tied to an acceptance, but a send whose upload was not confirmed waits for the manifest too. The first rule for a refusal required a draft. An envelope that missed its slot keeps its note in a refused outbox entry instead.
