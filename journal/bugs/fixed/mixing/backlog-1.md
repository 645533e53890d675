# backlog-1: a full backlog was reported to nobody

**How it showed.** By a model's reading. A server answered an upload with `Overloaded`, as it does for a full queue. The client repeated the upload until its slot ended, which takes up to 20 minutes, and then said that the note
"did not reach the servers in time". The status, the metrics and the alerts had nothing for it.

**The bound itself was right.** At the defaults it is 1.2 million envelopes, which is 10 minutes at 2,000 sends a second. So the delay of delivery stops growing there.

**Fix.** The terms say whether the current slot's backlog is full. The client then asks 1, 2, 4 and 6 more servers, and refuses with `OfferError::BacklogFull` once 14 have said so. One server that denies it ends those calls.
The status has `is_backlog_full`, and `QcfMixingBacklogFull` alerts on it. A sync's calls are unchanged.

| Option | Verdict |
|---|---|
| A rejection of the upload by name | The envelope has left by then, and a liar can still submit it. The outcome would be unknown until the slot is finished. |
| A flag in the certified view | One call would prove it, but stored acceptances hold that view, so it needs a new header version |
| **A flag in the terms, from 14 servers** | Chosen. The refusal is clean, and the draft stays. |

**Cost.** One byte in the terms. A refused send makes about 17 calls for terms. A liar that is asked first costs a send one more call, or rarely several. One that denies a full backlog brings back the old behavior for that send.

**Tests.** `full_backlog_refuses_a_send_before_its_upload_and_thirteen_liars_refuse_none`, and two assertions in `a_full_later_slot_leaves_the_capacity_of_every_other_open_slot`.
