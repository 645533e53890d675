# review-6: One flipped bit in `keys/network.toml` stopped a start

Found by a model-run review. The server exited with code 1, although its snapshot and its peers have the same transitions.

**Cause.** Every error of reading the file ended the start.

**Fix.** A file that does not parse or verify is logged and ignored, and the first snapshot writes it again. So is one on a bad sector, since [core4-2](core4-2.md). There is no cost.

**Test.** `a_flipped_bit_in_the_saved_transitions_fails_no_start_and_the_next_save_heals_it` in `replica/key_source.rs`.
