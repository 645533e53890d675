# revocation-follow-ups: a revoked device can forge a follow-up (open)

**Found by** a model's review of revocation, by reading. It was not run.

**Cause.** A follow-up proves its source with the thread's token, which the recipient's devices derive from the first request. A revoked device can open that request, and so write to the owner as "the same source". The runbook said only that a follow-up is safe from that device.

**Now.** The runbook and the limits say so.

**Options.** The client could mark each follow-up whose thread began before the address's latest revocation. That is simple, but marks the honest ones too. A follow-up could instead be signed with the first request's ephemeral scalar, which only the source has. That takes bytes from the note, and changes a released format.
