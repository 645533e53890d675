# profile-5: a profile that was wiped and created again during a prompt was used without its proxy

**Found by** a model-run test or review.

**How it showed.** A command waited for an address, a codename or a passphrase. Meanwhile the profile was wiped and another command created a new one. The first command went on with that one, which had no proxy.

**Cause.** It compared only whether a profile existed before and after.

**Fix.** A command opens `profile.db` when it parses `--profile`, and fails if the path leads to another file once it has opened the profile. The open descriptor keeps the inode from being reused.

**Set aside.** A check around each prompt, which is what missed the passphrase.

**Cost.** One descriptor.

**Tests.** `profile_that_is_wiped_and_created_again_during_a_wait_for_input_is_not_used` in `end_to_end`.
