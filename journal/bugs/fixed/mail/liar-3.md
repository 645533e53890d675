# liar-3: one lying server made the phone upload junk

**Found by.** A model-run test of lying servers on cf182ff.

**How it showed.** A server answered the poll with 224 kB of filler. The client uploaded that to every server before the true email, and
failed at 256 kbit/s.

**Cause.** Each collected email was queued for every server in order of arrival, and an upload was repeated without limit.

**Fix.** An email that does not name the claim is ignored. `register/emails.rs` shows each server the candidate with the fewest refusals, or
else the smallest, and an upload is cancelled when a better one arrives. A candidate that most servers have not accepted goes to two at a
time, and is dropped after f + 1 refusals.

**Other options and wrong guesses.** The client cannot verify DKIM itself without DNS queries that name its domain. Preferring the email
that most servers supply fails, since 13 liars outnumber 4 intakes.

**Cost.** One more round trip for a one-email proof. While no true email has arrived, each liar can still cause f + 2 uploads.

**Test.** `false_email_is_uploaded_only_until_an_honest_server_has_refused_it`.
