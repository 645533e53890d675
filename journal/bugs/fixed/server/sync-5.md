# sync-5: each copy of a note's upload cost a server more than a copy of padding

**Found by** [a model's review](../../../measurements/sync-review.md), as the rest of [sync-2](../client/sync-2.md). No release had it.

**Cause.** A relay can repeat a sealed request. For each copy of a note the server checked the envelopes, queued them and built their acceptance, and for padding it did none of that.
The load of thousands of copies could show in its response times. That timing was never measured.

**Fix.** The gateway remembers each upload's encapsulated key, and rejects a copy before the handler sees it, as RFC 9458 suggests in section 6.5.

| Option | Verdict |
|---|---|
| Remember verified envelopes | A copy would still read pages and build proofs |
| Make padding as costly as a note | Padding needs no work, so anyone could spend a server's CPU time |
| Refuse copies of every request | It needs memory for each read and registration, and only uploads hide their kind |
| **Refuse copies of uploads** | Chosen: 9 MB at most |

**Test.** `only_the_first_copy_of_a_sealed_upload_reaches_the_handler`, on a real gateway, which failed without the fix. It counts calls and measures no time.

**Limit.** A copy is still decrypted and decoded, and a note has up to 2.4 kB more to decode. A relay that sends 262,144 uploads of its own can get one more copy through.
