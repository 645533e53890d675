# revocation-price: strangers can fill the list of revocations

**Found by** a model's review, by computation.

**What happens.** About 290 core-hours fill half of the list, and no unlisted address can revoke for about seven months. With the mail of a desk or at a listed domain, 1,150 more fill the rest.

**Why no rule of the list ends it.** A sender may not ask about her recipient, so she downloads something that tells every revoked address from the others. That has a bounded size. A revocation cannot leave it while a stolen key is valid.
The servers keep nothing of a registration and anyone can own any number of addresses, so they cannot tell an attacker's revocation from an owner's. So the attacker fills it at the owner's price times its capacity, and that price must suit a phone.

| Option | Why not |
|---|---|
| Remove the oldest or cheapest entry | Gives a seized device its keys back, which is worse than a refusal that the owner sees |
| No upper limit on the price | The attacker raises it beyond a phone, for about 512 times what it then asks of the owner |
| No upper limit on the list | Every send and first read downloads it: 20 MB for a million entries, and the attack then stops sources |
| A filter in place of entries | The owner's keys need the generation's 64 bits, so it gains less than a factor of three |
| A new generation for everybody when the list is full | The attacker cuts off 2 million devices until each registers again |
| A last part only for desks | Protects desks only until a thief of one desk's mail fills it, or else brings back [revoke-quota-1](../../fixed/revocation/revoke-quota-1.md). It also makes the attack on listed domains cheaper. |
| Private information retrieval | Removes the bound, but is a new protocol that each send would wait for, and must be verifiable against 13 liars. Not built. |

**Test.** `entries_of_strangers_never_keep_an_owner_from_revoking` in `qcf-protocol` is expected to fail.

## The part that is fixed: aliases paid the lowest price

**Cause.** Every address at a domain in `dkim_domains` paid two requests for an entry, however long the list was, and its entries counted toward the limit for unlisted addresses. Plus tags are distinct addresses, so one account at a listed provider was enough.

| To deny revocation for seven months to | Core-hours before | After |
|---|---|---|
| Unlisted addresses | 9, where the docs gave 290 | 290 |
| Everyone, desks too | 18 | About 1,450 |

The figures are computed at 4 core-seconds for a request.

**Fix.** The price doubles for listed domains too, up to 256 requests. Only desks keep the flat price, since the operators list each one. A quota for each domain was set aside: an entry would have to name its domain, and one account could still use up that of all its neighbors.

**Cost.** While the list is long, an owner at a listed domain pays what an unlisted one does: 17 core-minutes at most.

**Test.** `price_rises_for_all_but_desks_and_half_of_the_list_stays_for_listed_addresses` in `qcf-protocol`.
