# https-108: an interim response or a folded field failed a proxy's tunnel

**Found by** a model-run test with a mock proxy, as "it gave status 100" for every relay. A proxy that offered only NTLM was also said to refuse the password.

**Cause.** The client took the first status for the final one, and read no field.

**Fix.** It skips interim responses, within the same 16 KiB, accepts folded fields, and says so if a refusal offers no Basic authentication.

**Cost.** None. **Tests.** `interim_responses_and_folded_fields_do_not_fail_the_tunnel`, and `error_names_the_party_and_never_the_password`.
