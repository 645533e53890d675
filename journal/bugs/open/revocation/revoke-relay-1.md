# revoke-relay-1: a relay can tie a revocation to the connection that made it

**Found by** a model-run test, by reading. The simulation confirms the timing. No relay's log was matched on real processes.

**What happens.** An entry is public with its block, has the minute of its claim, and tests a guessed address. It appears while its client is connected, in the middle of some 120 calls that only a registration makes.
Two million users who renew twice a year register about 8 times a minute over all relays (computed). So a relay, or whoever watches a link, can tie a network address to an email address without any server.

**Why it stays.** When the command returns, every later sender must find the entry without a lookup (P12). So it must be public, and testable by anyone who knows the address, before the connection ends.

| Option | Why not |
|---|---|
| Publish it hours later, with others | The seized device reads for those hours, and the servers release no new keys before the block |
| An entry for every registration | The list holds 8,192, and every registered address would be testable |
| Pad a revoking call like an ordinary one | Leaves the few registrations of that minute at that relay |

A proxy such as Tor hides the connection from both. The confirmation and the runbook now say so, which is no fix.

**Test.** `the_time_of_an_entry_does_not_show_the_client_that_made_it` in the server's simulation is expected to fail.
