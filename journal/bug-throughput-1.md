# throughput-1: 300 registrations a second exceed what blocks take (open)

**How it shows.** In `shutdown` at full size, 41,212 of 54,000 registrations failed, and 202 of 90,000 sends. Of the errors that the report lists by their text, nearly all were `no server gave a receipt within 12s`, from overloaded servers.

**Cause.** A block takes at most 128 records with work, because a proposal carries them whole, and a registration's notice is two. With regions up to 300 ms apart and 13 servers down there were 2.1 to 2.6 blocks a second.
Each origin has a quota of 4, so 27 give 108 a block. That is about 125 registrations a second at best, and 71 succeeded, since a registration that times out has often used a record already.

The cores are the next limit. The pool that issues shares took 0.6 core for that rate, and the servers were 79% busy.

**Options, not built.** Proposals could name records by id, as they do envelopes, which lifts the limit to 1,024. A notice's two records could be one submission. Relays could admit only as many registrations as finish.

**Test.** None. It needs 40 servers and that rate.
