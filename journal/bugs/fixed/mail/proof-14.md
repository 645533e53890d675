# proof-14: a relay without EHLO got no mail

**Found by.** A model's reading of cf182ff, as a lead.

**How it showed.** A mock relay answered `EHLO` with 502. None of four servers delivered its challenge mail.

**Cause.** The refusal counted as a temporary failure, and the next connection sent `EHLO` again.

**Fix.** After a 5xx reply the server sends `HELO`, as RFC 5321 (3.2) says. With `tls = "starttls"` it still sends no mail without TLS.

**Cost.** None.

**Test.** `relay_without_ehlo_gets_helo_and_no_mail_that_requires_starttls`.
