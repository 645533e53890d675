# replica-2: one malformed mail made a client thread loop for ever

**Found by.** A model-run test of the servers. cf182ff has it too.

**How it showed.** A BER length of 2^64 - 10 inside an indefinite length kept a thread busy, and eight such mails made a server unreachable.

**Cause.** The sum wrapped to the element's start, so yasna skipped the same element again and again.

**Fix.** That of [replica-1](../mail/replica-1.md). Every step of the new reader consumes input.

**Cost.** That of replica-1.

**Test.** `lengths_that_overflow_in_signed_data_are_refused`.
