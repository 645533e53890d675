# mail-3: a proof with a logo never finished on a slow uplink

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** With 4 servers, a logo of 20 kB failed at 64 kbit/s. Each rerun uploaded from zero.

**Cause.** That of [mail-11](mail-11.md), with requests of 36 to 230 kB.

**Fix.** The pacing of mail-11. `register/window.rs` also limits the emails in flight to 512 KiB, and the polls that may download one to
four, so that each call fits the 5 minutes of link time that a timeout allows. Each finished upload earns a token, which is stored.

**Other options and wrong guesses.** Uploading in chunks would keep part of one upload too, but servers would need a session.

**Cost.** On a fast link the largest email goes to two servers at a time. Its size times the quorum must still cross the link.

**Test.** `email_with_a_footer_registers_at_the_lowest_bandwidth`.
