# operator-202: a follow-up of 0dcaf61f was said to answer another device's reply

**Found by** a model-run test with the binary of 0dcaf61f.

**Cause.** The fix of [revocation-follow-ups](revocation-follow-ups.md) derives a reply's tag from its session key. Records on the servers still had the start of the reply's id.

**Fix.** A reader accepts both. Anyone can compute the earlier tag, so it names no reply that was sent under a generation by this build, which alone can verify a follow-up.

**Test.** `the_tag_of_an_earlier_build_names_its_reply_and_proves_no_source` in the server's simulation.
