# proof-6: a locked profile stopped `--temporary` and `status` with a proxy

**Found by.** A model's review of the fix of [mail-13](mail-13.md).

**How it showed.** With `QCF_PROFILE` naming a locked profile and no terminal, `qcf send --temporary --socks5 PROXY` and `qcf status --socks5
PROXY` exited with 2. Both worked on cf182ff.

**Cause.** They opened the profile only to store the proxy, and ended if that failed.

**Fix.** They continue through the proxy, and warn that it was not stored.

**Other options and wrong guesses.** Never storing it for `--temporary` would bring mail-13 back for that command.

**Cost.** None.

**Test.** `commands_that_need_no_profile_use_their_proxy_beside_a_locked_one`.
