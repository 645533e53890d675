# proof-13: a self-signed certificate of X.509 version 1 could not be trusted

**Found by.** A model's reading of cf182ff, as a lead.

**How it showed.** A mail server presented a certificate from `openssl x509 -req -signkey`, and the CA file held that very certificate. TLS
failed. `--imap-ca-file` and a server's `ca_file` share the code.

**Cause.** webpki reads a server's certificate only if it is of version 3.

**Fix.** A version 1 certificate that equals a trusted one gets a version field in memory. The library then checks its dates, and the
handshake's signature with its key.

**Other options and wrong guesses.** rustls verifies a signature with a bare key only for TLS 1.3, and that would check no date.

**Cost.** None.

**Test.** `version_1_certificate_is_trusted_only_as_itself_with_its_key_and_until_it_expires`.
