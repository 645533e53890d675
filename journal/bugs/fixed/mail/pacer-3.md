# pacer-3: with 40 servers at 32 kbit/s, a large proof that needs attestations failed

**Found by** a model-run test with 40 intakes and a proof of 200 kB with an unsigned `To`.

**How it showed.** After 900 s the client said that too few intakes had received the message, although all had. In another run, a proof of 30 kB was unfinished after 1,000 s,
because one liar had handed over a small false email first.

**Cause.** Each attestation came with a copy of the email, so 14 took 700 s or more. After a false email nothing paused the polls, so the client fetched further copies,
and each new attestation replaced the upload and made it larger.

**Fix.** A client that has a message polls with `CollectSmallEmail`, and gets only the attestation. It verifies each, and uploads exactly f + 1.
Any collected email pauses the polls, while its tokens and further copies offset its refusals.

| Real processes, 40 intakes, one run each | Before | After |
|---|---|---|
| 200 and 215 kB, mailed after 20 to 120 s | No token at 900 s | First token at 209 to 313 s |
| 200 kB, killed at 961 s with 13 tokens, and continued | Not run | 16 tokens when the test ended at 1,200 s |
| 100 kB | First token at 518 s | Registered in 1,136 s |
| 200 kB after a false email | Not run | First token at 260 s |
| 30 kB | Registered in 506 s, 943 kB down | 421 s, 532 kB |
| 30 kB after a false email | Unfinished at 1,000 s, 3.2 MB up | 448 s, 1.6 MB |

Storing the attestations and moving the deadline was not tried: it would leave the 700 s.

**Cost.** Each lying intake can cancel one download and pause the polls until an honest refusal, where only the first could before.
Each of the 27 uploads of 200 kB still takes a minute, and its token is stored.

**Tests.** `further_attestations_come_without_the_message` and `true_email_after_a_false_one_is_downloaded_once` in `qcf-server`'s `registration/polls.rs`. Both fail without the fix.
