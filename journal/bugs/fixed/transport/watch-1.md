# watch-1: with one of two relays dead, a watch filled a link that had become slow

**Found by** a model-run test of the fix for [source-2](../client/source-2.md).

**How it showed.** After the link dropped to 32 kbit/s, the watch held 11 to 22 connections, and a send took 40 to over 150 s. That fix had caused it.

**Cause.** A link counted as slow after slow polls through two relays, or the only one. The dead relay was counted, and never chosen.

**Fix.** Only the relays from which the first was drawn count.

**Cost.** While every other relay has failed, the remaining one can make a watch poll one mailbox at a time.

**Test.** `failed_relay_is_not_counted_among_an_operations_choices` in `qcf-relay`.
