# mail-13: `qcf status --socks5` did not store the proxy

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** Its help says that the profile keeps the proxy, and the next send was direct.

**Cause.** `status` and `--temporary` built their core without the code that stores it.

**Fix.** Every command selects its proxy in one function, which stores a new one in the named profile. `status --socks5` creates that
profile if necessary; `--temporary` never does.

**Cost.** `status --socks5` asks for the passphrase of a locked profile.

**Test.** `profile_keeps_the_proxy_that_status_names`.
