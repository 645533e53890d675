# Resuming a revocation without trusting the disk

## The problem

A registration must continue after a kill, with the codes that the user has given. A phone is often killed while she reads those mails. But "Every other device is revoked" must also cut off a copy of the profile, and a copy
that was made between two calls had everything that the second call had ([desk-106](../bugs/fixed/revocation/desk-106.md)). The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Start a new claim at each call | An app that is killed while its user gets the mail never finishes |
| Store no codes of a revoking claim | The claim alone collects a proof email from an intake server, and a seized laptop has the mails too |
| Servers release a claim's shares once | They keep no state, and a lost answer would end the registration |
| The block names the sealing key | A new transaction and new ledger state for a day |
| **The stored key delegates to a key that one call generates** | Chosen. No stored format or ledger rule changes. |

## How it works

The mails prove the stored claim. Its key signs the same claim with a new device key, and the servers issue their tokens for that one. The generation derives from the new key, so the block ends the stored claim, and the shares need a signature that no copy can make.
A thief who runs his copy first revokes her in turn. Her repeated call then finds its claim outdated, and starts a new one.

## What was nearly missed

- Without the signature, a lying server that knows the claim could collect the email and redeem it for its own key.
- A generation has only 32 bits of the key. After the block, a copy could have delegated to a key with the same bits.
- Refusing every delegation after the block would let 13 servers give their tokens and then withhold their shares, since the slower honest ones would give no token any more. So after the block a delegation needs the quorum's certificate of that very claim.
- The stored claim must not count as the profile's own, or a thief who registers with it directly would raise no warning.

## What remains

A thief with a copy, a lying server and a table of 2^32 keys can get tokens for a key of the same generation between the owner's first token and her block. His notice shows as an unknown device. More bits would need a new format of the list.

A call that stops after its block cannot be continued, since its key is gone. That is also what [revoke-resume-1](../bugs/fixed/revocation/revoke-resume-1.md) needs.
