# Why identity-based encryption over replicated mailboxes

**Problem.** A source knows only an email address. Any system that answers "where is this address?" holds a table worth seizing and sees every question.

**Options.** The facts about other systems are from their papers, code and published measurements; none was run here.

| Family | Example | Why not |
|---|---|---|
| Replicated directory with faked answers | Pudding: 6.2 s to register and 2.5 s to look up, at up to 10 servers | Every server holds all addresses and sees each one sought. One seized server is enough. |
| Anytrust IBE in rounds | Alpenhorn: 308-byte requests, 3.7 kB/s for each client | One failed key server stops a round, and a phone that is offline loses its requests. |
| Mutual discovery | Arke: 1,456 writes/s at 497 ms on 50 large servers | Both sides must know each other, and a reporter does not know her source. |
| Cover from one app | CoverDrop | One organisation runs trusted servers. |
| Threshold IBE, durable hashed mailboxes, BFT ordering | qcf | The recipient downloads and trial-decrypts her neighbours' records. |

**Choice.** The last. There is nothing to look up, so an unregistered address cannot behave differently. Its cost falls on the phone and grows with the anonymity set, which `mailbox-size.md` measures.

**What followed.** Signing once for each block instead of each request is what lets 2-core servers take over 10,000 writes a second (`dissemination.md`). Putting the period in the identity gives key expiry without a new master key.
