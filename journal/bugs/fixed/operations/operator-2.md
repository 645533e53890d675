# operator-2: a new server kept the share of an abandoned reshare

**Found by** a model-run test of the operator's tools. 90 s after the proposal's expiry the running new server still had its `roster.key`.

**Cause.** It judged the expiry by its own last block, and its peers disconnect it before it commits a block past the expiry.

**Fix.** A server that commits nothing and has a later reshare on disk gets a fresh checkpoint through a relay, and judges by its time.

**Cost.** None measured or expected.

**Test.** `new_server_that_no_peer_accepts_erases_the_share_of_an_expired_reshare`.
