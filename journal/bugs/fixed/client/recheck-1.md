# recheck-1, client4-3: a temporary client that started without a stored profile ignored that profile's later proxy

**Found by** two model-run tests, on 95351c0.

**How it showed.** `qcf ui --temporary` ran with `QCF_PROFILE` naming a directory without a profile. After `qcf proxy`, the page sent a tip over direct connections.

**Cause.** The core got a dial policy only if the profile existed at the start.

**Fix.** `DirectoryPolicy` starts from the directory, with or without an open profile. The same case then made no connection.

**Cost.** A temporary client without a proxy also stops connecting once an encrypted profile appears in that directory, since it cannot read its proxy.
A command with `--socks5` that cannot unlock the profile still has no policy, and uses only its own proxy.

**Test.** `temporary_page_follows_the_proxy_of_a_profile_that_is_created_later`, which failed without the fix.
