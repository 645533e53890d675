# browser-1: a running page or watch kept using the proxy that the profile had replaced

**Found by.** A model-run test of the page in Chromium, on cceb0ea.

**How it showed.** After `qcf proxy NEW`, a running page sent a tip and polled through the old proxy: 46 connections to it, and none to the new.

**Cause.** The fix of mail-2 gave a `DialPolicy` only to a core without a proxy, and the checks compared only whether a proxy existed.

**Fix.** Every core of a stored profile has the policy, and both checks compare the address. `Client::new` stores the core's proxy without
that comparison, since naming a new proxy is how it is replaced. After `--remove`, a running client keeps its proxy.

**Other options.** Following the new proxy needs a transport that can be exchanged under running operations.

**Cost.** An operation through a proxy now reads the profile before its first dial and four times a second, like a direct one, and fails
if that first read does. Two spellings of one proxy count as two, so a command with the other spelling stops a running watch.

**Test.** `no_path_uses_a_proxy_that_the_profile_has_replaced`.
