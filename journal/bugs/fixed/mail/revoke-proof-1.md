# revoke-proof-1: a thief could keep a one-email proof for a later date

**Found by** a model's review of revocation, by reading.

**How it showed.** Whoever can send an address's mail once signs a proof of a claim that is dated seven months ahead. When the owner's revocation has ended, that proof registers him again. A test showed that the verifier took a signature of any age.

**Cause.** Only the claim's time was checked, and its author chooses that.

**Fix.** The signature's time must be within a week of the server's clock. That is the provider's `t=` tag, or else the signed `Date`. An intake applies the same rule, so it attests no mail that is dated months ahead.

**Option set aside.** A time in each attestation would cover an unsigned `Date` too. A lying intake could then give a client attestations that only the servers can tell are too old.

**Cost.** At a provider without `t=`, a mail program whose clock is off by over a week is refused, and the refusal names the date.

**What remains.** [revoke-proof-2](../../open/revocation/revoke-proof-2.md).

**Test.** `proof_counts_only_within_a_week_of_its_signing` was seen failing without the fix.
