# Pricing floods

The allowances of this entry were later replaced by [one price and passes](passes.md).

Writes are anonymous, so nothing identifies a flooder, and a cap on a mailbox would let one silence a
reporter. The goals: ordinary load pays nothing; a real hot spot of 250 sends/s is saved at no more
than 1 s of work for each sender; an 8-core flood adds under 1% of what it would add unpriced, keeps
others within their goal, and locks nobody out; a lying leader pays the same.

## The rule

**A price for each expiry slot, fixed in the header.** This was the design's first idea. It was set
aside on paper and never built: a flooder keeps using the slots that were priced at zero, for up to 150 s.

**Token buckets in the agreed state, and one constant difficulty.** Chosen. A record either takes a
token from its mailbox's bucket and from the overall one, or carries work. The difficulty does not move,
so records in flight stay valid: one that finds the bucket empty is submitted again, with the same id,
plus work. It is a block validity rule, so a leader pays too (`a_leader_pays_past_the_allowance_like_any_sender`).

**The puzzle** is Argon2id. SHA-256 hashcash gives special hardware a large advantage, and equix is
LGPL. Neither was measured. A proof is four solutions, which narrows the spread of its cost.

## Measurements

`qcf-lab flood`: 4 servers and one relay without delay on a shared 32-core machine, dev build, 30 s for
each phase, difficulty 2,048. One run each; the machine was far busier during the first.

| | Allowance 40/s | Allowance 30/s |
|---|---|---|
| CPU time of a proof: mean, p99, max of 300 | 242, 662, 809 ms | 235, 617, 860 ms |
| Skewed peak load: sends, of which paid | 14,773, 0 | 14,939, 0 |
| Hot spot: saved, of which paid | 7,592 of 7,592, 6,236 | 7,523 of 7,523, 6,356 |
| Other mailboxes, submit p99 without and with the flood | 232, 291 ms | 174, 191 ms |
| Honest sends to the flooded mailbox: saved, p99 | 55 of 55, 2,122 ms | 59 of 59, 936 ms |
| Flood: free + paid records/s, cores obtained | 52.2 + 15.5, 3.8 | 39.3 + 33.3, 7.5 |
| The same flooder unpriced | 5,515/s | 13,955/s |
| Ratio | **1.23%** | **0.52%** |

Most of the difference in the ratio is the unpriced rate, which follows the idle CPU. The priced rate
does not depend on the cluster: on whole cores it is the allowance plus 34/s, so the change of allowance
by itself gives 74/s to 64/s. That is under 1% wherever the cluster takes more than 6,400 records/s.

The hot spot runs at 1/64 of the difficulty, because its senders would need over 50 cores together. So
it shows that the servers save everything, and the first row shows what each sender pays.

## Choice

- **Allowance 30/s.** It was the larger half of the flooder's rate. The busiest reporter gets 26/s at
  peak, and the burst of 300 records absorbs her variance: no send paid.
- **Difficulty 2,048.** 3,072 would take the flooder from 64/s to 53/s, but by the Erlang distribution
  one sender in 200 would then pass 1 s on a server core, against one in 20,000.

## Limits

- A flooder who takes the overall allowance, 1,000/s spread over many mailboxes, pays nothing and makes
  every sender pay.
- A phone's core is slower, and was not measured.

## Saved work

The work of a notice was bound to its id, which holds a predictable expiry. Six days of 8 cores could be spent in an hour: 310 MB for one mailbox (computed).

| Bind it to | Verdict |
|---|---|
| A checkpoint that the record carries | Doubles a request, and costs a pairing for each record |
| A recent block that each server remembers | After a restart servers disagree, so a client could fail an honest leader's view |
| The mixes' slot keys | Registration would depend on mixes |
| **A beacon in the agreed state, one for each 10 minutes** | Chosen. The expiry selects it, so a submission keeps its format. Its proof is 65 bytes of a response's padding. |

A registration stores the beacon with its work. Work can be saved for 80 minutes, or during an outage for a guessed time of its end.
