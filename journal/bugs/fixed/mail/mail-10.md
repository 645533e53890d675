# mail-10: an IMAP warning hid a folder, and refused logins continued

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** With `* NO [ALERT]` before a successful `EXAMINE`, no code was found. After a password change, a login was refused every
32 polls. All connections shared one SOCKS5 login.

**Cause.** async-imap takes an untagged `NO` for a refusal. The periodic login ignored its result. One dialer served all connections.

**Fix.** `examine_folder` reads to the tagged reply. The periodic login stops at its first refusal, which counts toward the three. Each dial
has new credentials. A junk folder's quoted name is unescaped.

**Other options and wrong guesses.** Responses that imap-proto cannot parse still fail the connection: a keyword with `%`, which RFC 3501
forbids, extended `LIST` data that qcf does not ask for, and a server without IMAP4rev1.

**Cost.** None measured or expected.

**Test.** The server of `qcf-mail/tests/mail/imap.rs` sends the warning. `periodic_login_stops_after_a_refusal`.
