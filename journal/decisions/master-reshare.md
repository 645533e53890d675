# A reshare of the master key that 13 servers cannot stall

## The problem

The [ceremony](ceremony.md) needed every member of the new roster to run a command, so one absent operator blocked a replacement, and seven liars could block it for good.

Tolerating 13 is harder here than for the mixing keys, because the threshold is 27. A reshare must finish with 27 members, of whom 13 may lie. If the 13 absent ones are honest and cannot get their shares, 14 usable shares remain,
and no later reshare can repair that. So each absent member must be able to open its share later, alone.

## Options

| Option | Figures at 40 servers | Verdict |
|---|---|---|
| The mixing keys' DKG, with complaints | 20 kB a dealing | An absent member cannot complain. One lying dealer takes the shares of all 13. |
| `dkg::golden` of `commonware-cryptography` 2026.10.0 | 21 s of setup, 111 s to deal, 15 s to verify one dealing, 557 MB, 16 kB (an earlier measurement, not repeated). So 405 s for each verifier. | Publicly verifiable, but alpha, and too slow for any simulation. Every receiver needs a Bandersnatch key beforehand, which a server that is already down lacks. |
| Keep the old shares until all have new ones | | The seized shares stay useful for as long as one server is down. |
| Helpers: dealers share with threshold 14 among the present members, who deliver an encrypted subshare to every member | 6 kB a dealing, and 100 kB of state afterwards (computed) | **Built, and removed.** It is the commit "Reshare the master key through helpers in the ledger". |
| Cut-and-choose encryption for each member, 128 rounds of 2 parts | 13 kB for each member, so 14 MB for all dealings (computed) | It does not fit the agreed state. |
| **One cut-and-choose proof for all members, 48 rounds of 4 parts** | 72 kB a dealing; docs/operators/reshare.md has the times | Built |

### Why the helpers lost

They passed their 8 simulation tests, and 23 of 24 end-to-end tests of changes; the other failure was in `qcf server check`. But 14 honest helpers must determine all absent shares, so any 14 helpers determine the master key.
That is inherent in every scheme whose ciphertexts only their receivers can check. I first accepted it, because the promise is about 13 servers. That was wrong: the manual says that 14 to 26 malicious servers cannot decrypt,
and a reshare happens exactly when servers have been seized. Giving subshares only for absent members does not help, since 14 liars can censor 13 honest announcements.

## Decisions

**One proof for all members.** The pads of a part come from one ephemeral key, and a random combination of them needs one commitment. A round then costs 32 bytes for each member. With 2 parts and 96 rounds, a dealing would have 137 kB and need 96 multiplications
for each member; with 4 parts it has 72 kB and needs 144; with 16 it has 48 kB and needs 360 (computed). Soundness is 96 bits, since a forgery only denies shares.

**Proofs for everyone, not only for the absent.** A member that announces and is then slow or restarts is absent too, and nobody knows that when the dealings are made. With one path there are no complaints, no secrets in memory and no timeouts.

**The signing key receives.** An offline server of an existing roster has only two keys. Its identity key is never erased, so 27 seizures over any number of years would open an old sharing. Its signing key is erased at the next reshare that it attends.
The price is multiplications in G2. The verifier's scalars are public, so it uses a table for each key.

**A first attempt without proofs.** It is the same code with one round of one part, and needs all members. It keeps a routine reshare as cheap as the ceremony was, and rosters above 51 servers, whose proofs do not fit, no worse off. A liar can waste it, for one grace period.

**Verification is off the vote path.** A dealing takes longer to verify than a view lasts. A failed Fiat-Shamir proof has no short witness, so f + 1 rejections remove it.

**The handover is unchanged.** The server stores what `qcf change join` used to, and readiness statements, the mixing keys' reshares and the erasures follow as before. A roster without endorsements must equal the ledger's result.

**Consent.** Approvals now suffice, and `abandon` is the exception that an operator states. `join` remains for scripts, and undoes `abandon`.

**Two approved proposals.** If the latest posted one won, liars could alternate them for days. If a displaced one could never return, they could spend an old proposal to kill the retry. The later expiry wins, which needs no memory, and operators can always outbid.

**Each attempt has its own key file.** The first version kept one for each proposal. A server that replays blocks meets the attempt without proofs again, and would have overwritten the share that it had confirmed later,
whose ciphertexts the result no longer holds. A reading of the code found that, and `keys_of_an_earlier_attempt_do_not_replace_those_of_a_later_one` failed before the fix.

**Not fixed.** A smaller pending roster still has a lower threshold for the mixing keys before its handover. The reshare of those keys did not change.
