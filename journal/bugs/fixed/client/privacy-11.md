# privacy-11: a restore gave a used profile another person's codename

**Found by** a model-run test of privacy.

**How it showed.** One person restored her words on another's profile. His later tip to another address, its reply and its session key could then be read with her words, and nothing told him.

**Cause.** Any profile without a codename adopted the restored one.

**Fix.** Only a profile that has never been used adopts it: one without a registration, draft, sent or restored request, deleted note or message. The command, the page and the
bindings say whether the words are now the profile's codename. Backing up only the restored threads' follow-ups under those words was set aside: a profile would need several codenames.

**Cost.** On a used profile, the restored words do not restore later follow-ups, and the restore says so. A profile that has adopted a codename earlier keeps it, since nothing records how it got it.

**Test.** `tests::restore::only_a_new_profile_adopts_a_codename` in `qcf-client`.
