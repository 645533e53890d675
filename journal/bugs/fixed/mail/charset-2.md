# charset-2: ticket numbers that the rule does not see

**Found by** a model-run test with a mock robot that writes to two intakes.

**How it showed.** Unchanged, fully signed mails gave the keys with `Ticket-ID: 4711`, `Ticket [#4711]` or `Your request (4711)`, and with `Ticket #4711` in a second part in base64 or HTML.
The manual said that a ticket number always stops such a robot.

**Cause.** Only a colon could follow the noun, and later parts were searched undecoded.

**Fix.** A hyphen or a bracket may follow it too. Each later text part is decoded and searched like the first. Other parts, such as logos, are not decoded.
The walk over the parts has the first part's limits on depth and header size, which the library's own lacks. On real processes, all but `Your request (4711)` now get 550.

**A limit of the design.** No list of words can be complete: `Your request (4711)` differs from an honest footer only in its meaning.
A bare `#123` stays accepted, since honest mail has "Suite #123", "the #1 daily" and the colour `#123456`.
A robot that passes also writes to two addresses of a stranger's choice, and the manual says not to list its domain.

**Cost.** A footer such as "Ticket-4711" needs the codes. So does a proof with a later part that is malformed, or nested over 8 levels deep.
The slowest later parts that were tried take 46 ms of CPU time in the test build.

**Tests.** `ticket_number_after_a_hyphen_or_a_bracket_is_refused`, `ticket_number_in_an_encoded_later_part_is_refused`, `later_parts_without_a_ticket_number_are_accepted`,
and six messages in `no_message_takes_long_to_verify`, in `qcf-mail`.
