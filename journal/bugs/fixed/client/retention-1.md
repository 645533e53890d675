# retention-1: the client stated 30 days on a network with a shorter period

**How it showed.** A saved send, the offer of a search, the codename's advice and a restore that found nothing all named 30 days. That restore also said not to send the note again, although the servers might have deleted it.

**Cause.** Those texts were constants.

**Fix.** The functions of `explanation` take the network, and `explanation/retention.rs` formats its period and slot length, rounded down. The command line, the page and the bindings all call them. An empty restore cannot tell a pending request from a deleted one, so it states both with their ages.

**Not chosen.** Texts without any duration would be true, but would not tell a source when to return.

**Unchanged.** The 30 days for replies, the day of a registration, the 7 days of a mix's answer and the month after which a device erases a note are the same on every network. The page adds how long the servers keep a reply.

**An old entry** says that the servers have deleted its period, once a fetch has shown the profile that time. The device's own clock is not used: if it were ahead, the text would invite a second send.

**Cost.** `describe_status`, `describe_entry` and `describe_outcome` have one more parameter.

**Tests.** `entry_says_that_its_period_is_deleted_once_the_profile_has_fetched`, `stated_durations_follow_from_the_network` and `duration_is_rounded_down_to_one_unit`.
