# binding-4: concurrent syncs listed a message twice if the key changed meanwhile

**Found by** a model-run test of the Python bindings.

**How it showed.** With three `sync` calls beside repeated `set_profile_key`, messages were listed more than once in 17 and 14 of 30 trials.

**Cause.** The id of a listing's lock was derived from the profile's key. After a change of key, a running claim looked ended, and another call took its messages.

**Fix.** The id depends only on the claim's number. The key had served to tell profiles in memory apart, which the address of the connection now does.

**Cost.** The lock's offset is the same in every profile, so a local user who lists the system's locks can tell a listing from a send at first sight. Before, that took two observations, since the offset recurred.

**Tests.** `claim_of_a_listing_outlasts_a_change_of_the_key` and `listings_of_two_profiles_in_memory_do_not_share_a_lock` in `qcf-client`.
