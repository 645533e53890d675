# tombstone-3: wiping or encrypting the stored profile cut off a running temporary page

**Found by.** A model-run test of the page in Chromium, on 679d595. It was a regression of the fixes of mail-2 and browser-1.

**How it showed.** After `qcf wipe` or `qcf passphrase`, a running `qcf ui --temporary` could not send, and blamed the network.

**Cause.** A temporary client checks the stored profile's proxy before it connects. That handle fails for good after either command, and a failed check is a refusal.

**Fix.** `guard_connections_by_directory` then opens the profile that the directory holds. Without one, the client connects as before. If it is encrypted,
a client with a proxy keeps that proxy, and a direct one refuses, since the profile may have got a proxy.

**Other options.** Allowing every connection after a failed check would miss the proxy of a profile that is created after the wipe.

**Cost.** A temporary client with a proxy does not notice a new proxy in a profile that it can no longer decrypt. A wipe between the check
for a new profile and its opening would leave an empty profile.

**Open.** The page of a temporary client still blames the network for a refusal, since only the check before a connection knows the stored profile.

**Tests.** `temporary_client_connects_after_a_wipe_until_a_new_profile_has_another_proxy`, `temporary_client_connects_only_through_a_proxy_after_a_new_passphrase`,
and `temporary_client_reports_why_it_refuses_to_connect`, which is expected to fail.
