# mail-17: an app logged in to IMAP directly after the profile got a proxy

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** `register_address` sent `LOGIN` on a direct connection, and failed only afterwards.

**Cause.** The source was opened before `register` checked the profile.

**Fix.** `ImapCodes::connect` takes the core, and checks its [policy](../page/mail-2.md) before each dial and each poll.

**Cost.** In Rust, `ImapCodes::connect` takes `client.get_core()` in place of a proxy address.

**Test.** `no_path_connects_directly_once_the_profile_has_a_proxy`.
