# revocation-device-id: a device with current keys was listed as revoked, or as the owner's

**Found by** a model's review of revocation, by reading. Both cases need a thief who still reads the mail, which is what the runbook's check of the devices is meant to show (P8).

**Cause.** A device's id covered its key and its claim's time, and a profile drops the notice of an id that it has seen.

1. A thief who sees the owner's revoking claim on a lying server registers in that minute, before her block. After the block he repeats the key and the time under the new generation. His second notice was dropped, so the list showed him as `Revoked` while he read every request. A thief who revokes could hide in the same way.
2. A profile took every notice with one of its own device keys as its own. A thief who had copied the profile registered with that key under the new generation, and raised no warning.

**Fix.** The id also covers the generation of the keys, and is unchanged without one. A profile stores the ids of its own claims in place of their keys. A key that an earlier release stored counts only for a claim without a generation.

Refusing a repeated device key on the servers was no option, since they keep no state of a registration.

**The keys of 0.3.** That left a renewal with a stolen key of such a profile counting as its own, until the address revoked. The upgrade to format 6 replaces each stored key by the claim that the profile has for it.
A key without one counts only for claims that are no later than the profile's latest at the upgrade. Dropping those keys would have warned of the owner's own unread notices.

**Tests.** `a_device_that_repeats_its_key_and_time_under_the_new_generation_is_not_listed_as_revoked` and `a_registration_with_a_stolen_device_key_is_foreign_to_the_profile_that_made_the_key` in the server's simulation. `renewal_with_a_device_key_of_an_earlier_release_is_foreign` in `qcf-client`.
