# mix-3: a lost response and two hours offline lost the receipt

**Found by** a model-run test of the mixes. The link broke during the collection, and three hours later a delivered request was `unknown` for good.

**Cause.** The entry began an answer's erasure when it read the answer, and not when the client had it.

**Fix.** Every answer stays for 7 days. That removes the collection times and the rewriting of tables, which also needed free space.

An acknowledgement would keep the disk small, but is one more connection that an entry can link to the collection, and its loss is the same problem.

**Cost.** Disk: 2.1 kB for each send of 7 days. For one of four mixes, a whole week at the peak of 500 a second takes 158 GB (computed). Senders who did not collect could cause that before.

**Test.** `answer_stays_seven_days_whether_or_not_it_was_collected`.
