# decode-1: the event loop decodes the addresses in a peer's transactions

**Found by** a model's review of the test of message costs, which had lost its messages with transactions.

**How it shows.** Addresses are costly to decode, so workers decode every message that holds a change. But a request for a handover or a reshare is a transaction with a change inside, and the event loop decodes the transactions in gossip and in `Response(Payloads)`.

| A Byzantine server sends | Event loop, by the meter | The same kind without such transactions |
|---|---|---|
| Gossip with 2 changes full of addresses | 30 ms | 3 ms |
| As a leader, a response with 8 of them | 132 ms | 14 ms |

The cost is charged to the sender. So the rate of `Gossip` bounds the first, and the second needs a proposal of the sender. Votes wait meanwhile, and the lag may make the server shed requests. That effect was not measured.

**Why it remains.** It was found after the last measurements of the release, and both fixes change the path of every envelope.

| Option | Cost |
|---|---|
| Decode both kinds on workers | One more thread switch for all gossip, and before each vote that needs a fetch |
| Send transactions with a change in a kind of message of their own, and refuse them in these two | A change of the wire format |

**Test.** `gossiped_transactions_cost_at_most_what_the_documentation_lists` is expected to fail.
