# Revocation

## The problem

A copy of a reporter's profile read her new requests for up to 180 days, and sent named requests as her. The page warned of the device, and its only button trusted it.

Keys that a device must renew each week were set aside before this work: they act after up to 9.5 days, and show lying servers when every user is online. What remained was a generation in the
identity, and a public list that every sender downloads. [docs/reference/revocation.md](../../docs/reference/revocation.md) has the result. The choices below were made by reasoning, and their figures are computed unless they say otherwise.

## How a reader learns of revocations

The first plan had only senders download the list, and told a revoked device by a notice. That cannot keep a revoked device's named request from being shown as verified: the recipient needs the
sender's generation, and may not ask for it after she has decrypted.

| Option | Cost | Verdict |
|---|---|---|
| The request carries a proof that its device is not revoked | A checkpoint and a path, in a record that has 97 bytes left | Does not fit |
| Sender certificates that last a slot | The servers learn who sends a named request, and when | Breaks its privacy |
| Every fetch asks for the list | One more call and signature check for each of 300,000 phones in a storm | Slows the main number for a rare event |
| Each revocation appends a record to every mailbox | No further call, but 328 bytes for every phone and 2,049 appends, for the work of two requests | A flood with an amplification of 1,000. Batching by slot leaves 20 minutes in which a record with work is still verified. |
| **The header counts the revocations** | 37 bytes in a header, and one call only when the count has grown | Chosen |

With the count in the header, a revoked device needs no notice: it finds its own address in the list. That also removed an ordering problem. A notice before the block can announce a revocation that never
applies, and a notice after it can be withheld by a thief, who would then cut the owner off while her fetches stay fresh.

The digest of the list is in the header too, and not in the mixing view. So no receipt, vector or stored envelope of a network without revocations changes.

## What makes an old claim old

Comparing a claim's time with the revocation's was the first idea. A claim may be dated 60 s ahead and is rounded down to a minute, so the cutoff would have to refuse a desk's members for two minutes. It
also fails for one-email proofs, which a thief can have signed for any future time. So a claim names the generation that it is made for, and a generation has 32 bits of the owner's new device key.

## The size of an entry

The plan was about 10 bytes. With a tag of 6 bytes, anyone could find an address of his own with a victim's tag in 2^48 hashes, hours on one graphics card, and revoke her by revoking himself. Ten bytes
leave 2^57 against any of 10 million addresses. So the tag has 12 bytes, an entry 20, and the list of 160 KiB has 8,192 entries in place of 16,000.

## The price

At a flat price of two requests, filling the unlisted half costs 9 core-hours, and denies revocation to those addresses for seven months. Doubling for each 512 entries makes that 290 core-hours, leaves
8 core-seconds while the list is short, and asks 17 core-minutes at most. At first the addresses of listed domains paid the flat price, which [undid that gain](../bugs/open/revocation/revocation-price.md). No price that a phone can pay stops a well-funded attacker, which is why half is kept for listed addresses.

## A revoked device's cursor

A desk's other member downloads requests under the new generation before she has its key. Advancing her cursor would lose them. Rewinding it at her next registration would deliver again what she has
deleted. So a revoked device stores no page of the address, and downloads the same range until it has registered.

## The list in a send

A cache would make a direct send's size show whether the device had sent or read before. So it downloads everything, and stores nothing. A `sync` reads anyway, and asks for the same suffix as its read.

## Found while building

- The limit on a header between servers was 896 bytes, and the largest header 882. With 37 more, a network with a revocation and six extended periods could not have proposed a block. The limit is now 928, and the test of that header includes the head.
- The first rule hashed every listed domain and desk for each revocation, and hashed the list again for each of up to 1,024 in a block. Both ran on the event loop before any proof was verified, so a lying peer could have stalled it for free. A revocation now names its listing by index, and a block has 16 at most.
- A codename's backup rebuilds the reply key from the recipient's identity, so it needs the generation. Without it, a restored source reads no reply of a reporter who has ever revoked.
- A reply to a named request goes to the named address's mailbox. Dropping the name of a revoked sender would have misrouted it.
- A jump of the simulated clock counts as an outage and extends the periods, so an entry rightly outlives it. The end of an entry is tested on the ledger alone.
