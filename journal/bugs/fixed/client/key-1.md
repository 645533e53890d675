# key-1: the bindings opened an unencrypted profile with a key, and said nothing

**Found by** a model-run test of the bindings, as a lead.

**How it showed.** `Client.open` with a passphrase or key succeeded on an unencrypted profile. An app that stores its first key before `set_profile_key`, as documented,
and is killed in between, would open the profile with that key from then on, and take it for encrypted.

**Cause.** The library ignores a secret that a profile does not need. The command line warns, but the bindings had no way to.

**Fix.** `Client.open` fails with `Passphrase`, as for any secret that does not match, and names the step.

**Set aside.** Encrypting the profile at that point: a stale passphrase in a configuration would then lock a profile whose user had removed it.

**Cost.** An app that has always passed a secret for an unencrypted profile must open it once without, and set the secret.

**Test.** `test_secret_does_not_open_an_unencrypted_profile` in `test_bindings.py`.
