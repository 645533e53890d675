# revoke-proof-2: a proof whose signature has no time can be kept for a later date (open)

**Found by** the fix of [revoke-proof-1](../../fixed/mail/revoke-proof-1.md), which left it.

**How it shows.** The provider signs without `t=`, and the proof needs no attestations or has an unsigned `Date`. The thief dates his mail seven months ahead and keeps a copy. Its bytes are then those of a proof that is sent on that day.

| Option | Why not |
|---|---|
| Demand attestations for every signature without `t=` | Those domains would lose the one-email proof on a network with fewer than 14 intakes, or without an SPF record, and one honest intake would no longer suffice |
| Put a recent checkpoint's hash into each claim | It would end this for every proof. It changes the claim, which is part of each certificate, notice and named request, and a named request has no room for it |

The provider's next change of its DKIM key ends the proof. The owner sees the thief's notice, and can revoke again.

**Test.** `proof_without_a_time_from_its_provider_needs_the_intakes` is expected to fail.
