# stripe-1: a faulty author makes attesters download any blob of an honest server, repeatedly

**How it showed.** In [a model's review](../../../measurements/mixing-speed-review.md) of c1397ed1, by reading. No release had it.

## Cause

An author's list names a holder and a digest for each stripe, and attesters asked that holder for the blob with that digest. All blobs share one namespace.
So a list, which has 442 bytes at 40 servers, could name an honest server and the hop's input, which that server holds. The last part then has an unexpected size. The attester
took that for "the holder lacks its stripe", and downloaded everything again after one round trip, until its timeout.

With 10 servers and a hop of 1 MiB, the honest server uploaded 32 MB in 2.5 s of the simulation, and 7 MB of that to one attester.

By calculation it is worse in two ways. The author extends the timeout by supplying the attester's own stripe late. And a part of the wrong size is not refunded, so
it counts against the 2.4 MiB a second at which the attester reads that honest server, whose votes use the same connection.

## Fix

A stripe is offered and requested under the hash of the hop's statement and the stripe's offset. The list's digest only verifies the bytes. So an honest server supplies
at most the one stripe that it holds for that statement, and its size is right.

| Option | Verdict |
|---|---|
| Stop polling after a part of the wrong size | Each attester would still download a whole stripe of another blob for each entry |
| Refuse a list that names a holder twice | Likewise, from 13 honest servers |
| A name from the statement and the digest | A list could name one stripe for all ranges, whose sizes differ by a byte |
| **A name from the statement and the offset** | Chosen |

**Test.** `a_forged_list_of_stripes_makes_no_attester_download_another_blob_from_an_honest_server`, which failed with the figures above.
