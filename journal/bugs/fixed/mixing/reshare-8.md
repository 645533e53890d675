# reshare-8: a server outside the roster keeps keys

**How it showed.** [A model's review](../../../measurements/mixing-reshare-review.md) noted that a removed server keeps its mixing shares while it is offline. No release had it.

The first guess was that it also keeps the files once it has returned. That was wrong: it erases them with its master share, and only a test was missing. Writing that test found two other cases.

| Case | Cause | Fix |
|---|---|---|
| A running server that was cut off during its removal kept its master share and its signing key in memory, with any mixing shares that it had loaded | The mixer's step and its part in a DKG end with a block, and such a server commits none | Both end when the tip loses its membership |
| A new server that was offline when its reshare expired kept the files of the mixing shares that it had received | Only a block or a later epoch erased them | A key directory without any roster's keys erases them |

**Limit.** A server that never returns, or is seized, keeps its shares of the keys that it held. No protocol can erase those.

**Tests.** `a_server_that_missed_its_removal_erases_its_shares_and_drops_its_keys_when_it_learns_of_it` and `mixing_shares_are_erased_with_the_last_roster_keys` failed without the fixes.
`servers_that_were_stopped_through_two_reshares_erase_their_shares` now checks the files of real processes too.
