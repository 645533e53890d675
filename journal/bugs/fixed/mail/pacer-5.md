# pacer-5: more pasted text beside an address, and more ticket numbers

**Found by** a model-run test of the fixes for [binding-3](../client/binding-3.md) and [charset-2](charset-2.md).

**How it showed.** `ada@paper.com。Thanks`, `ada@münchen.de.Спасибо` and five more were sent without a question. Proofs with `Ticket: [#4711]`, `Ticket ID - 4711` and four more were accepted.

**Cause.** The hint sees only the canonical address, in which `。` is a dot, and its rule for a top-level domain needed an ASCII name. A bracket or a hyphen was skipped only directly after the noun.

**Fix.** Typed input is refused if its domain has `。`, `．` or `｡` after a dot. A top-level domain outside ASCII, in another script than the subdomain's label before it, needs a confirmation.
Brackets and hyphens are also skipped after a colon and after a marker. On real processes, all 13 forms are now stopped.

**Cost.** A domain that is typed with both kinds of full stop must be retyped. Stored addresses are not affected.
The footer `Ticket: (030) 1234567` needs the codes, as `Ticket (030) 1234567` and `/ticket-2027` do: an exemption would admit ticket numbers of those forms.

**Not changed.** `Ticket_ID: 4711` passes, and so does `Ticket – 4711` with signed MIME headers. No list of forms is complete (charset-2).

**Tests.** The forms are in `qcf-protocol`'s `address.rs`, `pasted_text_and_capitals_that_are_kept_get_a_hint` and `ticket_number_after_a_hyphen_or_a_bracket_is_refused`.
