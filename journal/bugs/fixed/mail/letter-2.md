# letter-2: one lying intake could end a registration with "no quorum"

**Found by** a model's reading, and repeated on real processes with a mock name server that ignores some selectors.

**How it showed.** One intake of four handed over a false email with two signatures under those selectors. After 13 s the client reported that the three honest servers "do not answer".
It takes a name below the listed domain's `_domainkey` whose lookup hangs.

**Cause.** A server tried up to four signatures in turn, for 5 s each. The client's call ends after 6 s, so it never got a refusal, and its polls stayed paused.

**Fix.** All lookups for one `RedeemEmail` share the 5 s of one lookup. An honest intake passes on only the signature that it has verified, so its email has as much time as before.
An intake's own verification is unchanged.

| Option | Why not |
|---|---|
| Concurrent lookups | Four times the file descriptors that a server reserves for them |
| A quarter of the time for each | Fails honest mail behind a slow resolver |

Such an email still delayed the registration by 29 s, since the client repeated a temporary refusal four times before it polled again. Now the first refusal resumes the polls,
and the delay on real processes is 5 s.

**Cost.** If an honest server's lookup fails, the client may download another copy meanwhile.

**Tests.** `email_whose_key_lookups_hang_is_refused_within_the_timeout_of_a_call` and `email_whose_key_lookup_fails_does_not_pause_the_polls_for_its_retries` in `qcf-server`'s registration tests.
