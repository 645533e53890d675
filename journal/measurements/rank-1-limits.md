# Why eight stated limits of privacy stay

Each of these was found by a model's review or audit, and then written down as a limit. This is a model's check of whether a fix exists. It is by reading and computation: none of the options was built.

| Id | The limit | The fix that exists | Why it is not made |
|---|---|---|---|
| keycommit-1 | One record can open for two addresses, and a reader who reacts shows which she holds | A commitment of 16 bytes or more in each record | It takes nothing from the sender. An ordinary record for each address tells him the same from the same reaction, and no client reacts by itself. Each opening is what that address really gets, so a receipt says nothing false. A note would lose the 256 bytes that are promised |
| envlog-1 | The public times of envelopes rule out 70% of a quiet day's syncs | Every sync uploads a real envelope | 2 million users who sync hourly would add 555 sends a second, which is the whole peak, and 4 s of work to each sync. Hiding the times from the public leaves them to any one server |
| standout-1 | A profile with a second recipient makes more connections | Every sync reads as many mailboxes as any profile may have | No bound exists without refusing requests. With a bound of four, a day of syncs costs 12 MB in place of 2.9. One mailbox for all recipients lets two of them link their sources |
| closeness-1 | Servers link the mailboxes of one fetch by time | Independent times for each mailbox | A watch and a sync have them. A fetch promises a fresh answer for all mailboxes within seconds of its call, so its reads are close by definition |
| cursor-1 | A cursor links a phone's fetches | Download whole periods, or retrieve privately | A period has 11 to 23 MB. [Private retrieval](../decisions/cheaper-reads.md) costs the servers too much. Coarser cursors cost bytes in proportion, and the busiest mailbox would need a step of a million records |
| notice-1 | A notice's time ties its mailbox to a connection | Mix the notice | Keys are released only once the notice is saved (P8), so a registration would take over 10 minutes in place of seconds. Any one server sees the address and the time anyway |
| removed-1 | A removed server keeps its shares of the mixing keys in use | None | Nobody can make it erase them. They add up only with shares of the old roster, so 14 of that roster must have been faulty |
| consent-1 | A change that was abandoned under 0.3 can apply after the upgrade | None that keeps a pending change | 0.3 stored nothing that tells it from one that is still wanted. A quorum signed it, and it expires |

decoy-1 was fixed as [restore-mailbox-1](../bugs/fixed/client/restore-mailbox-1.md).
