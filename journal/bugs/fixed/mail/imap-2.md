# imap-2: a busy IMAP server was reported as a wrong password

**Found by.** A model-run test of the clients on 5eee54c, with a mock server.

**How it showed.** `NO [ALERT] Too many simultaneous connections` and a `PREAUTH` greeting gave "refused the user name or password".
Three `NO [INUSE]` after a lost connection ended the registration.

**Cause.** Only `UNAVAILABLE` counted as temporary, and the greeting was not examined. The answer to OAUTHBEARER was always dropped for that to XOAUTH2.

**Fix.** `INUSE`, `LIMIT`, `SERVERBUG` and a text about too many connections are temporary too, for each way to log in. "Too many login failures"
remains a refusal. A refusal after `PREAUTH` has its own error; async-imap cannot open a session without a login.

**Cost.** Such logins are retried, every 8 s after the backoff, until the registration times out. At the first login the exit code is 1, where it was 2.
`ImapError` has a new variant.

**Tests.** `busy_server_is_distinguished_from_a_refused_credential`, `preauthenticated_session_is_not_reported_as_a_wrong_password`.
