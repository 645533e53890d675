# mix-12: a mix without its configuration files, or with another key, did not start

**Found by** a model-run test of a lead.

**How it showed.** With both copies of `network.toml` deleted after a change of the mixes, every start ended with "the entry gets no key from the slot's exit". So did a start with another identity key.

**Cause.** Only damaged copies were fetched again. Without them the mix derived the routes from the founding, under which its stored offers do not verify.

**Fix.** A data directory with a slot's file and no copy also fetches the configurations first. Another identity key still stops the start, with an error that says so: the key directory may be the wrong one, and the slots' sends are accepted.

**Cost.** Such a start waits for a quorum.

**Test.** `mix_without_its_configurations_fetches_them_before_it_reads_its_slots`, and `start_with_another_identity_key_names_the_cause_and_keeps_the_slots` in `qcf-mix`.
