# Where a subscription starts

## The problem

Each caller chose a subscription's first period, its first promised period and its first check. Three of those guesses were wrong:
[clients-1](../bugs/fixed/client/clients-1.md), [clients-12](../bugs/fixed/client/clients-12.md) and [history-106](../bugs/fixed/client/history-106.md).
Each let a fetch be complete without a saved message, and 0dcaf61f has stored the wrong rows.

## Options

| Option | Verdict |
|---|---|
| Correct each caller | It leaves the stored rows wrong, and the next caller guesses again |
| A migration that corrects the rows once | An offline profile has no schedule until it opens a network file, and nothing would keep the rule afterwards |
| Store no start, and compute it for each read | A cursor and a closed period are state. Forgetting them would deliver deleted messages again |
| **Derive the start from the stored row, the open requests and the keys** | Chosen. `derive_start` only ever widens what is read or warned of. A plan and a status apply it to their snapshot, and a commit stores it before any download's result |

## The random mailbox

A start by time must lie an hour early to skip no reply, and that margin [showed who had written](../bugs/fixed/client/clients-3.md). One rule serves both needs:
a request names a replaced mailbox only once the profile has a cursor in it. Its first read then needs no margin.
A first read that has missed the current period leaves no cursor, and the next has the margin whether or not the profile has written.
A download that was planned earlier cannot move that cursor.

| How a new mailbox could get a cursor | Verdict |
|---|---|
| Every sync also asks for the head of a spare mailbox | Exact, but it adds a proof to every read, and changes the protocol |
| Every profile reads by time once a day, and replaces its mailbox only then | Exact, but a deletion would leave the mailbox's name on the device for a day, and registered profiles would differ |
| **Start at the expiry of the last downloaded record** | Chosen. It is exact outside the two hours around a period's end |

None of the other options was built.
