# desk-105: a lagging server made a revoked device's named request "verified"

**Found by** a model-run test on real processes, with one honest server cut off from its peers. 29 of 96 fresh fetches showed the sender as verified, and no later fetch corrected it.

**Cause.** A name was judged once, in the decryption thread, against the list of its page's checkpoint. The fresh checkpoint brought the revocation later.

| Option | Verdict |
|---|---|
| Hold every page until the fresh checkpoint | Decryption no longer overlaps the download, and a kill loses the whole download |
| Decrypt a page again when the list has grown | Misses the pages that are committed already |
| Derive the verdict at each load | The name would be verified again when the entry ends |
| **Apply each new list to the stored requests, in the transaction that stores it** | Chosen |

**Fix.** `profile/revoked_senders.rs` turns `sender` into `revoked_sender` in the inbox and in waiting parts, and a commit applies the current list to what it stores. A follow-up's verdict now reads only that field.
A fetch's listener and a watch get a named request or a follow-up only when its download has ended, since they cannot take back what they have shown. The upgrade of a profile applies its list to the requests that are older than an entry.

This also ends half of revoke-named-1: a thief's request that was fetched before the revocation loses its sender too.

**Cost.** So does the owner's own, since nothing tells the two apart. Each growth of the list reads the inbox's requests once. The requests of format 5 can be judged [only by their time](desk-201.md).

**Wrong guess.** Correcting the stored message seemed enough. A watch commits a page after one second, and had printed it before the hedged read reached a fresh checkpoint.

**Tests.** `no_read_after_a_revocation_shows_a_verified_sender_if_its_first_server_lags` and `a_revocation_removes_the_sender_of_a_fetched_request_and_of_no_later_one` in the server's simulation.
