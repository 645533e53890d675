# proof-17: a proof with a ticket number or a stranger in `Bcc` was accepted

**Found by.** A model-run test of registration and mail on cf182ff, as a lead.

**How it showed.** An intake took "Ticket 123456", "Ticket ID: ABC-123" and "Ticket: #123456" after the proof text, and a `Bcc` that named no intake.

**Cause.** The rule knew fewer forms of a number, and `Bcc` was not read.

**Fix.** `dkim/wording.rs` knows these forms, and `Bcc` is checked like `To` and `Cc`.

**Cost.** A person whose footer has such a phrase needs the challenge proof.

**Tests.** `signed_replies_and_list_copies_prove_nothing` and `other_address_headers_have_the_same_reading`.
