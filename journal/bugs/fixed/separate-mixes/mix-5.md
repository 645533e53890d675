# mix-5: a flipped bit in `network.toml` stopped a mix

**Found by** a model-run test of the mixes. It exited with 2 and served no stored receipt.

**Cause.** The file was required to load, although the network has the same transitions.

**Fix.** The mix keeps two copies and logs a damaged one. If both are damaged it fetches the transitions before it recovers its slots, which need their epochs. It writes a copy only if it differs, so it also starts on a full disk.

**Cost.** None measured or expected.

**Test.** `mix_with_damaged_configurations_starts_and_serves_its_answers`.
