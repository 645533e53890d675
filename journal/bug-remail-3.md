# remail-3: f refusing servers delay a registration whose copies are signed separately (open)

**Found by** a model-run test of upload-2's fix: 13 servers, of which the first 4 refuse, and 9 intakes with separately signed copies of one proof.

**How it showed.** A proof of 6 kB at 32 kbit/s registered in 712 s, against 151 s without refusals. Proofs of 100 and 200 kB had no token after 1,080 s. 95351c0 behaves alike.
With 40 servers, by computation, 351 uploads take about an hour at that rate, and the client gives up after 30 minutes without a token.

**Cause**, by reading. Each copy has its own refusals. A refusal ranks that copy last, which cancels every upload of it. The servers then queue for the two trial permits in index order, so the first f refuse every copy before an honest server sees one.
So the cost is f uploads for each copy, where [upload-2](bug-upload-2.md) counts one for each liar.

**Also seen.** With identical copies that reach the intakes before the first poll, each refusal cost about three downloads, not one.

**Not fixed, and no fix was run.** The same ranking and cancellation keep a false email from holding the link, and there was no time to test a change of them on slow links.
To try: give trial permits first to servers that have refused nothing, and let only a server's first refusal cancel other uploads.

**Test.** `server_that_refuses_every_copy_cancels_another_servers_upload_once_at_most` in `qcf-client` is expected to fail. It shows the cancellations, not the order of the permits.
