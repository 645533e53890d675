# revocation-history: after 17 revocations, a fetch was complete and lacked requests

**Found by** a model's review of revocation, by reading.

**Cause.** A registration yields the keys of the address's last 16 generations. A request under an earlier one did not decrypt, like any other user's record, and nothing said so. Someone who reads the mail can revoke 17 times, and so hide the requests that he has read.

**First fix.** The profile stored a `missing_key` warning for each period in which an omitted generation was used. The requests were still lost.

| Option | Verdict |
|---|---|
| All keys in one answer | 4,096 entries make it 400 kB, above the limit of a message, and let one token buy seconds of each server's CPU with every repeated request |
| A limit on an address's revocations, or a delay that grows with them | A thief uses them up, and keeps the last word |
| A price that doubles with the address's entries | The thief has more CPU than her phone |
| **Further requests for shares, of 16 generations each** | Chosen. No format changes, and a request costs a server what it did before. |

**Fix.** A server answers for any generations that the list has for the address, if the claim's own is the current one. After its usual request, the client asks for the earlier generations that can have a retained record.
All servers are on one page at a time, so a page is verified like the first, a liar can make the client hold one answer only, and a slow server skips pages. The warning is gone.

**What remains** is time. Each key is tried on 30 hours of records, so 500 revocations make 800 records cost 800 core-seconds at 2 ms (computed). A thief can give all his claims one time, so those windows cannot be narrowed.

**Test.** `an_owner_reads_every_generation_after_33_revocations_while_f_servers_are_faulty` replaces the test of the warning, which asserted the loss, in the server's simulation.
