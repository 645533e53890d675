# https-106: a refused proxy password was sent 13 to 17 times in one command

**Found by** a model-run test. That is enough to lock a work account, which draws attention to a source.

**Cause.** Status 407 had the error of a proxy that is down, which connecting retries for 12 s.

**Fix.** `ProxyRefusedCredentials` ends the operation. The process also sends no further request for 30 s, and each further refusal doubles that up to 30 minutes, since a watch or the page starts new operations without end.

**Cost.** After an outage of the proxy's own directory, a running watch resumes up to as long later as the outage lasted, and 30 minutes at most. Each new process tries again, once for each operation that it starts at the same moment.

**Test.** `refused_password_is_not_sent_again_until_a_delay_has_passed`.
