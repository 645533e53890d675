# retention-1: the client states 30 days on a network with a shorter period (open)

**How it shows.** A saved send, the offer of a search, the codename's advice and a restore that finds nothing all name 30 days. That restore also says not to send the note again, although the servers may have deleted it.

**Cause.** Those texts are constants: `SAVED_TEXT` and `SEARCH_TEXT` in `explanation.rs`, and `CODENAME_ADVICE` and `NO_BACKUP_FOUND_ADVICE` in `describe_send.rs`.

**Left to do.** Pass the network to the functions that show them, and format its period and slot length. The 30 days for replies are a constant of the protocol, and are right. There is no test yet.
