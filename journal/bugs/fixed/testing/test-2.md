# test-2: both checkers excused too much

**Found by** a model's reading of the checkers, after model-run tests had found bugs that both pass: network-1, network-7, client-10 and known-9.

**Cause.** A new feature or a failing run got an exemption for a whole kind of operation, and not for the fault that explains its failure. Neither checker knew a send's route.

**Fix.** Both derive the route from the slot.

| Checker | It excused | It now excuses |
|---|---|---|
| `qcf-lab check` | Any result of a send beside any mix's fault | A refusal only beside two stopped mixes. `unknown` and a stall only for a mix of the send's route, until its return |
| | A lost send that had expired by the end of the faults | Only one whose fault lasted until the exit takes no batch |
| | Any unacknowledged upload that stays `unknown` | Only one that is in no log. An upload within an outage is a violation |
| | Stalls before the first fault, and of receipts in slots over 1 s | The 19% of a slot in which senders ask twice |
| | Any gap with under 10 operations while blocks flow; a stalled slot that later ones overtake | 6 s |
| Both | A failed fetch in an outage | Only if no honest server runs |
| The promise check | A lost send after any mix's disk loss, with `--no-wait` at any later time | A loss on its route before the slot's answers. After that only the entry's, and the record must be in a log |
| | Every command around a mix's disk loss; reads and registrations beside two stopped mixes | The sends of that disk's routes |
| | Every command with a time budget | Staleness at the budget's end, and a failure at the end of one of 3 s or less |
| | A slot that a killed sender held for 10 s (known-9) | None. The stored record of an earlier build now fails `stalls` and the new `slot_stalls`, as it should |
| | 27 s for a refusal | 12 s |
| | Final `unknown` entries, which nothing searched for | None whose record is in a retained log |

**Wrong guesses,** each shown by a real run.

- A compressed slot is collected on the schedule of 10 minutes, and not on that of its own length.
- A restarted entry did not answer within 5 s: it first waited for uploads that it may have reserved. Since the fix of known-9, only its late batch does, and only that is excused.
- `refusals` failed 11 times on a busy host, where sends missed their slots and left a refused entry beside the saved one. We took the rule for outdated, and began to exempt that.
  The entry was a bug of the client (send-1), and the rule is unchanged.

**Two rules became wider.** In the lab, a lost send is excused if its fault lasts into the last 5 minutes before its deadline, in which an exit takes no batch. Before, it had to have expired.
A fetch that a renewal overtakes could be stale only with its mailbox `due`. Its notice archive may also be `unfinished`, because `qcf register` is reading it.

**The late-leader test.** ea24963 had weakened `leaders_whose_blocks_are_notarized_late_lose_their_turns` from both leaders within 20 s each to either within 120 s.
Since 1b3cd4d it requires both within 45 s together, and no wait for a receipt above 3 s, the limit of every other test of P6. No document promises a time to the exclusion.
A model's measurement on four seeds had found 23.5 s and 31 s, and a longest stall of 1.8 s. A second model, which had not written the change, compared it with P6 and with
docs/development/architecture.md, and ran it.

**What remains.** A command that is killed, or that ends with a final outcome, may never show its slot. Every mix then counts as on its route. The load's routes are all known.

**Cost.** A lab trace without faults can now fail P6 on a host that stalls.

**Tests.** `check::tests::mixes`, two in `check::tests::stalls`, and `failed_fetch_in_an_outage_with_running_servers_violates_p5`: all 12 fail with the old rules.
So do the nine planted errors of `promise_check/tests/test_excuses.py`.
