# third-6: a wipe during the wait for the address or the codename led to a direct connection

**Found by** a model-run test of the fix for [reclient-5](reclient-5.md), on bb1d39d.

**How it showed.** The profile had a proxy, and was wiped while `qcf send` or `qcf restore` waited for input. The command then connected without the proxy. Without `--temporary` it created a new profile.

**Cause.** Both read that input before anything had looked at the profile, so a wiped one looked like a new one.

**Fix.** `read_input` tests whether the profile exists before and after the input, and fails if it has gone.

**Cost.** Such a command fails even with `--socks5`, or if the profile had no proxy. If another command creates a profile in that directory before the input ends, that profile and its proxy setting are used.

**Test.** `wipe_during_the_prompt_for_the_address_ends_a_send_or_a_restore`, which failed without the fix.
