# operator-201: a profile of format 5 was "damaged" after any revocation in the network

**Found by** two model-run tests with the binary of 0dcaf61f (also as clients-203).

**Cause.** The fix of [revocation-follow-ups](revocation-follow-ups.md) added a field to a stored row and kept the format's version. It also needs the generation that opened each request, which format 5 did not store.

**Fix.** The row has its released layout, and the new field its own row. The format is 6. The upgrade finds each thread that began under the latest generation, by deriving its first request's secret with that key again.

**Wrong guess.** A request's time seemed enough for that. Both keys are in use for 30 hours after a revocation, so that day's genuine follow-ups became unverified.

**Cost.** One pairing for each stored request of an address that has revoked, once.

**Tests.** `upgrade_keeps_a_revocation_and_applies_it_to_an_earlier_named_request` and `upgrade_verifies_only_the_threads_that_began_under_the_latest_generation` in `qcf-client`, and the fixture of 0dcaf61f.
