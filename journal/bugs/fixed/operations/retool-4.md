# retool-4: beside a damaged list of changes, an outdated `change join` withdrew the pending consent

**Found by** a model-run test of the fix for [operator4-3](operator4-3.md), of which it was a regression. With one flipped bit in `keys/network.toml`, a join with the file of an applied reshare exited with 0, and erased the consent to the next one.

**Cause.** The join then knows only the epochs of `network_file` and of the change file.

**Fix.** It refuses a proposal if the server consents to a reshare for a later epoch. That join verified the transition to the proposal's epoch. Refusing every join beside the damage would undo operator4-3.

**Cost.** Without such a consent, the outdated join still goes on. It withdraws nothing that could apply, and its change cannot apply again.

**Test.** `outdated_change_file_withdraws_no_consent_although_the_saved_changes_are_damaged`, seen to fail without the fix.
