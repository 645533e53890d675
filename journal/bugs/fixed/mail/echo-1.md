# echo-1: an unsigned MIME header hid a robot's words

**Found by** a model-run test of the fixes to registration, with a mock robot that writes to two intakes.

**How it showed.** The holder of its signed response changed an unsigned `Content-Type` or `Content-Transfer-Encoding`. The robot's ticket number
or its own words were then in a tag, a comment, a preamble, an epilogue or another charset, and he got the keys.
A model's reading found a case that needs no display name: the quoted-printable decoder drops every byte outside ASCII, and so all of a Russian robot's words.

Another model-run test (phone-3) removed a header instead, which left a ticket number with an encoded space unread.

**Cause.** The rules saw only the text as those headers decode it.

**First fix.** The first part, the preamble and the epilogue are also searched for a ticket number as plain bytes. That left a robot's other words.

**Fix.** Such a header now counts like an unsigned `To`: the intakes must attest that the mail came unchanged from the domain's SPF hosts.
Exempt is a body whose signed bytes, up to the end of the proof, come from closed lists (`dkim/literal_body.rs`), since no reading of it has other words there.
It must also have no ticket number as HTML, quoted-printable or Latin-1.

| Option | Why not |
|---|---|
| Refuse HTML and multiparts with an unsigned `Content-Type` | Refuses Gmail |
| Closed lists alone | Refuses Word's HTML and signed mail, which have comments, styles and free headers before the text |
| Attestations alone | Every Gmail proof would need an SPF record and 14 intakes |

**Wrong guess.** That no fix existed, because honest mail has words in comments and preambles too. It differs in who delivers it.

**Cost.** Under a signature that omits a MIME header, styled HTML as the first part, an OpenPGP or S/MIME container and an unusual boundary need
an SPF pass and f + 1 intakes instead of one, or else the codes. The lists come from a model's memory of mail programs; a gap in them costs the same.
A proof whose HTML source has a phrase such as "ticket1", or whose multipart is not closed, needs the codes.

**What remains.** A robot whose own signed HTML does not escape a stranger's name begins, as every reader displays it, with the stranger's text.

**Tests.** `dkim/unsigned_mime.rs` and `unsigned_mime_headers_hide_no_ticket_number` in `qcf-mail`. On real processes, three altered responses
gave the keys before and get 550 now. Gmail's layout still registers through one intake, and Word's through attestations.
