# The runbook for a seized phone, followed on a local cluster

A model's script followed [the runbook](../../docs/users/seized-device.md) on 7 servers, on a host with a load above 200. It typed the two `register` commands on a pseudo-terminal, answered their prompts and pasted the
mailed codes. A phone and a colleague were registered, the phone had answered a tip and got a follow-up, and the thief had a copy of its profile.

It ran once with a release build from before [the fix of forged follow-ups](../bugs/fixed/revocation/revocation-follow-ups.md), and once with the fix in the optimized test profile.

| Step | Result |
|---|---|
| 1. Secure the mail | Not run: the mail sink has no account |
| 2. Revoke from a new profile | As written: the question, the codes, and `Every other device is revoked` |
| 3. Fetch, and check the devices | As written: the requests from before and after, and two devices listed as `Revoked`. The thief's fetch exited with 5, without the later request. |
| 4. Let a colleague back in | As written: her fetch said that she was revoked, she missed nothing after registering, and `qcf devices --trust` ended the warning |
| 5. Warn the sources | The release build showed the earlier follow-up as from the same source. With the fix it is `NOT verified`, and the answer to a new reply is from the same source. |

One thing differed. Step 5 promised the verified answer without saying where, and the colleague's device shows it as unverified, since it lacks the reply's session key. The runbook now says so.

The page's steps were not part of this run. `page_leads_from_an_unknown_device_to_a_confirmed_revocation` covers them.
