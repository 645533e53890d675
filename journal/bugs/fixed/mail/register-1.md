# register-1: with 13 faulty servers, a slow 14th failed a registration

**Found by** a full `storm-byzantine`, in which 1 of 1,200 registrations failed with 14 servers "not answering". That server's delay was not traced.

**How it showed.** In virtual time, with 13 silent servers: a 14th that was unreachable for 13 s, or took 7 s for each answer, gave the same error.

**Cause.** There were two. A server counted as failed after 12 s of silence, although fresh checkpoints showed that the network had a quorum.
And every attempt was cancelled after 6 s, so a server that takes longer never answered. The only honest intake had the same limits.

**Fix.** The 12 s apply only if the last checkpoint is that old too, which is an outage. Otherwise a server has 108 s for a step. Each timeout doubles the next one of that server, up to 96 s,
and later steps keep it. The added time passes without the permits for polls and uploads, so a silent server holds up no other.

| Option | Why not |
|---|---|
| A longer timeout always | An outage would be reported later |
| No limit while checkpoints arrive | A network with 14 servers that take no registration would hold the user for 30 minutes |
| Keep every earlier attempt running | An email would be uploaded several times at once |
| 120 s | A script that allows a command 2 minutes was cut off just before the error |
| Wait as long for an unreachable server too, when the user has supplied exactly 27 codes | She can supply another at once. So that error still comes after 12 s, unless the server's attempts time out. |

**Cost.** If over 13 servers ignore registrations and still sign checkpoints, the error comes after 108 s instead of 12 s. So does "no intake server answers", if an intake times out.
A server that takes over 48 s for an answer still fails. A slow server that also stops the blocks for 12 s is an outage.

**Tests.** In `qcf-server`'s `slow_server.rs`. `slow_fourteenth_server_costs_only_time`, with all five cases, and `only_honest_intake_may_be_slow` were seen failing without the fix.
`outage_ends_the_registration_after_twelve_seconds` passes before and after. The storm was not repeated.
