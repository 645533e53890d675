# A model's review of reshares, turns, periods and the sender's side

This review is a model's, which wrote none of the code. It does not replace one by an outside cryptographer. It assumed an adversary with 13 of 40 servers, a relay and any number of clients.

## Findings

| Bug | Effect |
|---|---|
| [manifest-1](../bugs/fixed/client/manifest-1.md) | A relay could test whether a source had written to a given mailbox |
| [reshare-1](../bugs/fixed/mixing/reshare-1.md) | Lost shares were not repaired while another holder was down or silent |
| [reshare-2](../bugs/fixed/mixing/reshare-2.md) | Liars delayed each DKG, and so their own removal, by 14 minutes |
| [reshare-3](../bugs/fixed/mixing/reshare-3.md) | A valid batch failed its audit after a repair |

It also found that a batch which is decrypted ahead keeps its old sharing after a repair, and never finishes. Another check had found that at the same time, and owns its fix.
The argument for the reshare was missing, and is now in docs/reference/mixing-proofs.md. The verifier checks a vector of it.

## Suspicions that did not hold

These were settled by reading, without a test.

| Suspicion | Why it fails |
|---|---|
| The last dealer lowers the degree, or makes an honest receiver stop on an identity point | It cannot give 14 honest receivers valid shares, and only the constant terms must be nonzero |
| A voter's cached verdict outlives its context, so that a liar posts a receiver key under another index | The mempool verifies against committed state, in which a DKG's number has one roster. A slice is valid only while its sharing is fixed. |
| A hop or slice certificate counts after a handover | Every handover raises the attempt, and a slice names an output that an honest hop has randomized |
| A batch that starts again shows its real rows | Its envelopes and cover stay, so both attempts have the same plaintexts |
| Shares of another sharing blame an honest server | A claim is signed with its key set's digest, so its signature fails first |
| Exports, kept proofs or early shares show more than an attester sees | They hold only outputs, proofs and the last output's plaintexts. Shares are given only after the last hop. |
| A shorter slot lets a new key take over a slot that has envelopes | The end of the open slots never decreases |
| A lying server or a partly appended batch makes a delivered send count as refused | The neighbours prove a manifest whole, it lists every appended slice of every attempt, and it is deleted only with its period |
| A published record is delivered again from a later slot | Its encryption covers its log and expiry, and a copy with the same ones is skipped |
| Work that was done ahead seals two rows | The pool is in memory, and sealing consumes each secret |

The shuffle's prover and verifier agree with the five equations of the docs. [An earlier review](mixing-audit.md) compared those with another implementation. Neither read the paper.

## What remains

- A smaller pending roster can decrypt with its own f + 1 from its reshare on, even if the change is withdrawn ([shrink-1](../bugs/fixed/mixing/shrink-1.md)).
- A removed server that is offline keeps shares that are valid for the keys in use, until it learns of its removal ([reshare-8](../bugs/fixed/mixing/reshare-8.md)).
- Whoever has decrypted an abandoned batch can submit its records again until their expiry's last slot closes, although their senders were refused. That needs 14 shares of a key that the operators believe lost.
- Of the close of periods, it read the ledger's retention and the header's delay. It did not review the readers, the registration's extra keys or the state transfer.
