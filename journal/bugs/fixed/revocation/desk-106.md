# desk-106: a copy of a profile with an unfinished revocation got the new keys

**Found by** a model-run test on real processes. The thief ran the owner's command on a copy, with no access to her mail, and she saw no device.

**Cause.** The profile stored the revoking claim's device key and codes. Servers release shares for that claim any number of times, and both had one device id.

**Fix.** The stored key only delegates to a key that lives in one call. [The decision](../../../decisions/revocation-delegation.md) has the options and what remains.

**Cost.** A field in the registration request. A repeated call redeems its codes again and repeats its work. After the block it needs new mail.

**Tests.** `a_copy_of_a_profile_that_was_interrupted_at_any_step_gets_no_keys_of_the_revocation` and `a_server_that_is_first_asked_after_the_block_replaces_one_that_withholds_its_shares` in the server's simulation,
`one_email_revokes_in_a_later_call_and_earns_an_earlier_copy_of_the_profile_no_keys` on real processes, and `delegation_needs_the_proof_key_and_after_the_block_a_certificate_of_the_same_claim`.
