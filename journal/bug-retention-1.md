# retention-1: the client stated 30 days on a network with a shorter period

**How it showed.** A saved send, the offer of a search, the codename's advice and a restore that found nothing all named 30 days. That restore also said not to send the note again, although the servers might have deleted it.

**Cause.** Those texts were constants.

**Fix.** The functions of `explanation` take the network, and `explanation/retention.rs` formats its period and slot length, rounded down. The command line, the page and the bindings all call them. An empty restore cannot tell a pending request from a deleted one, so it states both with their ages.

**Not chosen.** Texts without any duration would be true, but would not tell a source when to return.

**Unchanged.** The 30 days for replies, the day of a registration, the 7 days of a mix's answer and the month after which a device erases a note are the same on every network. The page adds how long the servers keep a reply.

**Open.** An accepted entry whose receipt was never collected says "Do not send it again" until a collection changes its status, whatever its age. A saved entry states the period, and not whether it has passed.

**Cost.** `describe_status`, `describe_entry` and `describe_outcome` have one more parameter.

**Tests.** `stated_durations_follow_from_the_network` and `duration_is_rounded_down_to_one_unit`.
