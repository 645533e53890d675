# Notices that last as long as their keys

Status: built. [registration.md](../../docs/reference/registration.md) and [protocol.md](../../docs/reference/protocol.md#notice-archives) have the formats.

A notice was deleted after 30 to 60 days, while its keys lasted 150 to 180. So whoever registered an address two months before its owner
read her requests unnoticed. A certificate for named requests needed no notice at all.

| Option | Why not |
|---|---|
| A notice log for each period, kept for 8 periods ([protocol-2.md](protocol-2.md), section 7) | 8 more roots in each header, 8 more heads in every read, and a second store |
| One notice in each of the five future periods | Six times the work, and the layout of a future period may still change |
| Servers carry notices over to each new period | They cannot encrypt again without keeping the address |
| A list at each server, outside consensus | It stores who registered, and a new server does not have it |
| **An archive for each 8 periods** | Chosen |

An archive is a period with another number, so the store, state transfer, repair, scrubbing and the read stream needed no second path.
A quarter of the simulation's records with work go to archives. An ordinary fetch does not read them, because a registered device
gets new notices from its mailbox.

Costs:

- A registration does twice the work, and ends with a read of the archive: up to 14 periods of its mailbox's notices, and 2,520 cover records
  (0.8 MB) at the default rate.
- Cover comes in pairs, so the same work covers half as many registrations.
- Archives have at most 12 mailbox bits, so that a state transfer's summary stays one message. With 15 bits, that read is 8 times as large.
- An archive's key shows its holder the address's registrations for up to 7 periods after its other keys have ended. It opens no request.

A renewal counts as a new device. To link it with the earlier one, a notice would need a second signature, for which it has no room.
