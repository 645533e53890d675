# tombstone-3: wiping or encrypting the stored profile cut off a running temporary page

**Found by.** A model-run test of the page in Chromium, on 679d595. It was a regression of the fixes of mail-2 and browser-1.

**How it showed.** After `qcf wipe` or `qcf passphrase`, a running `qcf ui --temporary` could not send, and blamed the network.

**Cause.** A temporary client checks the stored profile's proxy before it connects. That handle fails for good after either command, and a failed check is a refusal.

**Fix.** `guard_connections_by_directory` then opens the profile that the directory holds. Without one, the client connects as before. If it is encrypted,
a client with a proxy keeps that proxy, and a direct one refuses, since the profile may have got a proxy.

A refusal was reported as an unavailable proxy, and so as a failure of the link. It is now `ErrorKind::DialRefused`, which the transport handles as before,
and which the page and the commands name.

**Other options.** Allowing every connection after a failed check would miss the proxy of a profile that is created after the wipe.
Asking the stored profile in `Client::check_proxy` would let its lock delay or end the wait for a receipt.

**Cost.** A temporary client with a proxy does not notice a new proxy in a profile that it can no longer decrypt. The cause shows only when the call has given up.
The fix could create a profile during a wipe, which is [stored-3](../client/stored-3.md), and left [recheck-1](../client/recheck-1.md).

**Tests.** `temporary_client_connects_after_a_wipe_until_a_new_profile_has_another_proxy` and `temporary_client_connects_only_through_a_proxy_after_a_new_passphrase`
both failed with `guard_connections` in place of the fix. `temporary_page_names_its_own_refusal_to_connect` failed without `DialRefused`.
