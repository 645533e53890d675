# charset-2: ticket numbers that the rule does not see (partly open)

**Found by** a model-run test with a mock robot that writes to two intakes.

**How it showed.** Unchanged, fully signed mails gave the keys with `Ticket-ID: 4711`, `Ticket [#4711]` or `Your request (4711)`, and with `Ticket #4711` in a second part in base64 or HTML.
The manual said that a ticket number always stops such a robot.

**Cause.** Only a colon could follow the noun, and later parts are searched undecoded.

**Fix.** A hyphen or a bracket may follow it too. The manual says that no listing should rest on the rule.

**Open.** Later parts are still not decoded; that was not attempted. No list of words can be complete: `Your request (4711)` differs from an honest footer only in its meaning.
Such a robot also writes to two addresses of a stranger's choice, which is a limit of the design.

**Cost.** A footer such as "Ticket-4711" needs the codes.

**Tests.** `ticket_number_after_a_hyphen_or_a_bracket_is_refused` in `qcf-mail`. `ticket_number_in_an_encoded_later_part_is_refused` is expected to fail.
