# imap-1: one `LIST` response with extended data hid every folder

**Found by.** A model-run test of the clients on 5eee54c, with a mock server. No real server was seen to send it unasked.

**How it showed.** Every poll failed with "the connection to the IMAP server failed: other error", although the codes were in the inbox.

**Cause.** imap-proto cannot parse extended data (RFC 5258), and async-imap then ends the session. Each poll began with `LIST`.

**Fix.** The configured folders and the inbox are read before `LIST`. `list_junk_folders` reads the responses from the stream, cuts off
extended data, and skips a response that imap-proto still cannot parse.

**Other options and wrong guesses.** The new order alone would leave the junk folders hidden. A filter for all responses was rejected: a
mistake in its framing would let the text of a mail pass as responses. So the other responses named in [mail-10](mail-10.md) still fail.

**Cost.** The listing is read byte by byte; not measured. A `LIST` response above 16 kB fails the poll after the inbox. An unsolicited response
that has arrived only in part when `LIST` starts can cause a reconnection.

**Tests.** `extended_or_malformed_list_responses_hide_no_folder`, `inbox_is_read_although_list_ends_the_session`.
