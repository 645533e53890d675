# desk-103: on a slow link, syncs never got past a long list of revocations

**Found by** a model-run test on real processes, at 32 kbit/s. Every sync of 30 s downloaded 118 kB and stored nothing.

**Cause.** The missing entries were one response, of which a deadline kept nothing. The read asked two servers for it, and the sync's terms brought further copies.

**Fix.** More than 256 missing entries come in pages of 768, from one server while it answers, and the profile stores them between calls. The terms of a sync omit so many entries, and wait for that one download. A registration stores its pages every second.

The header commits only to the whole list, so pages stay unverified and decide nothing until the last request verifies the result. If that fails, the client drops them, blames nobody, and asks for everything in one response, as before.

| Option | Verdict |
|---|---|
| A Merkle tree over the pages, in the header | Verifies each page, but changes the ledger, the verifier and the stored lists |
| Each page from a random server | With 13 liars of 40, 11 pages are all true once in 75 tries |
| One copy, without pages | A full list still needs 41 s at once |

**Cost.** A round trip for each page, 11 at most, and a second request for the terms. With 13 active liars, each further server that a slow phone asks spoils its pages with a probability of a third. A direct send still downloads the whole list (revoke-size-1).

**Test.** `calls_that_each_get_only_a_part_of_a_long_list_finish_it_and_a_false_page_hides_nothing` in the server's simulation.
