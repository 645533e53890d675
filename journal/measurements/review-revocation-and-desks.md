# A model's review of revocation and of listings within a period

A model that had not written the code read both, for about half an hour. It ran only the tests of its findings, and no real cluster.

## Findings

| Finding | State |
|---|---|
| [A device with current keys was listed as revoked, or as the owner's](../bugs/fixed/revocation/revocation-device-id.md) | Fixed |
| [After 17 revocations, a fetch was complete and lacked requests](../bugs/fixed/revocation/revocation-history.md) | The fetch has a warning |
| [Aliases at a listed domain filled the list at the lowest price](../bugs/open/revocation/revocation-price.md) | Fixed |
| [A revoked device can forge a follow-up](../bugs/fixed/revocation/revocation-follow-ups.md) | Open, and documented |
| The promise check's rule `notices` excused a missing warning if the address revoked at any later time of the run | It counts only revocations that began before the inbox was listed |

The other tests that the two changes edited are as strict as before, and they deleted none. The rule for complete prefixes skips a revoked device's fetch, which the rule `revoked_status` judges.

## Read without a finding

- Old codes, tokens, notices and proof emails, which all cover the claim's generation; a lagging server's shares; a generation that is guessed or repeated.
- The last period of a generation against the latest claim of an earlier device, and the overlap in which both keys are tried.
- The list under a send's terms, a `sync` and a read; a suffix from a lagging server; the list in a summary; a full list against the limit on a message.
- A revoked device's cursors, with the desk mailbox and with a registration during a fetch.
- A listing's windows around a period's end, a withdrawal, a second listing and a change of the slot's length; the initial desks of epochs without mixing by the servers.

## Smaller points that remain

- A revocation that is resumed after its block cuts off no device that has registered since, and still prints that every other device is revoked. The runbook's next step shows such a device as unknown.
- A thief with the mail can use up a listed address's 8 entries. In a list of 4,096 entries or more, its owner then cannot revoke.
