# What `fresh` means for a profile

## Problem
Release 0.1 labelled a download, and every interface showed that label as if it described the inbox.

| Reproduced on 0.1 | Cause |
|---|---|
| A registered user's `fetch` said "Fresh: complete" for ever while a reply expired | It read only the own mailbox |
| A kill after a period's deletion lost `missed_periods` | The cursor moved on disk, and the warning lived in the report |
| Expired keys gave `fresh` | The plan ended at the last key, and the label described the plan |
| A renewal in a period's first 180 s skipped a request of two periods before | Servers retain three periods then, and a claim earned keys for two. A page without a key "did not match" |

Reading the code for the same kind found four more. Each now has a test.

| Case | What happened |
|---|---|
| A kill after a batch of decryptions | The message was in the inbox, but no `fetch` ever listed it |
| A kill during a source's last fetch | The subscription was gone, the reply was in the spool, and the next `fetch` failed with "no mailbox" |
| A named request's reply window ended while the keys were expired | The request's key was erased although its period had never been downloaded |
| `watch` | It reported a fresh fetch before the records were decrypted |

## One derived value
`Completeness` is not a row. It is computed from the subscriptions, the rotation, the spool's count, the identity and
the warnings, each of which changes in the transaction that moves a cursor. A stored copy would have to be kept in
step by every writer. Any download also moves *all* mailboxes past deleted periods, so a reply window that ends
unchecked is reported although its mailbox is never fetched again.

## The label of a fetch with several mailboxes
The rounds of this section and the next lost messages, and [were removed](which-mailboxes.md).

One fetch reads one mailbox, because two together are linked.

| Option | Verdict |
|---|---|
| `fresh` describes the mailbox, and a count gives the rest | Keeps every exit code of 0.1. But once fetches rotate, an old script gets `fresh` and 0 from a reply mailbox while a request waits: a wrong answer that 0.1 did not give |
| **`stale` until every mailbox is checked; `--request ID` labels its mailbox alone** | Chosen. 0.1 documents `stale` as "later ones may exist, fetch again", so a script that follows it reaches the whole answer unchanged |

The cost: a profile with several mailboxes now gets exit code 5 from most single fetches, and a script that retries at
once reads its mailboxes back to back, which links them. The messages say "later" and point to `watch`.

A missed period does not make a fetch `stale`. No fetch can cure it, so a retry loop would never end, and `fresh` with
`missed_periods` was a right answer in 0.1. It makes `is_complete` false, and no text says "complete" until it is dismissed.

## The order of a round
With k reply mailboxes:

| Order | Fetches | Flaw |
|---|---|---|
| Own, then replies | k + 1 | The fetch that says `fresh` has not read the own mailbox, so "fetch, send, fetch" loses the promise that a fresh fetch holds every earlier request |
| Replies, then own | k + 1 | The first fetch after hours does not read the mailbox that matters most |
| Own between any two replies | 2k + 1 | Twice the fetches for a person who repeats the command |
| **Own, replies, own** | k + 2 | The count of unchecked mailboxes stands still once |

Two limits in agreed time complete it. A check expires after 30 minutes, or a round begun last week would end "fresh".
The own mailbox goes first once its check is 5 minutes old, so wake-ups alternate between it and the replies. A fetch
learns the time only at its end, so this acts one fetch late; the device's clock would not, but no result depends on it.

Designs dropped before they were built:
- *A round ends when all mailboxes are checked.* A `watch` in another process then ends every round between two
  fetches, and no fetch is ever fresh. Only a fetch closes a round.
- *A round expires after a gap between two fetches.* A script that fetches one request every minute keeps it open
  for ever.

The property test first assumed k + 2 fetches from any state, and failed: after an outage, the own mailbox is read
before each unfinished reply mailbox, so that a flooded one cannot starve it. That takes up to 2k + 3.

## The key of the third period
| Option | Verdict |
|---|---|
| Date the claim in the previous period | No protocol change, but with periods under 3 minutes every registration would lose a future key |
| **A claim earns every retained period** | Chosen. Tokens still sign the old range, so that stored certificates and notices verify |

A page without a key now stores a warning too, which covers keys that 0.1 issued.

## Checking the tests
Eleven faults were put back one at a time. Ten failed a test at once, four of them the property test. Erasing keys
before the spool is empty survived, because virtual time stands still during decryption and no budget ever cut it
short. That case now runs in real time with a blocked decryption thread, and fails under the fault.

The property test runs 10 seeds by default. A run of 120 seeds passed, with 2,192 kills, 884 records delivered and 424
covered by a warning.
