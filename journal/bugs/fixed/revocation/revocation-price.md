# revocation-price: aliases at a listed domain filled the list at the lowest price

**Found by** a model's review of revocation, by reading.

**Cause.** Every address at a domain in `dkim_domains` paid two requests for an entry, however long the list was, and its entries counted toward the limit for unlisted addresses. Plus tags are distinct addresses, so one account at a listed provider was enough.

| To deny revocation for seven months to | Core-hours before | After |
|---|---|---|
| Unlisted addresses | 9, where the docs gave 290 | 290 |
| Everyone, desks too | 18 | About 1,450 |

The figures are computed at 4 core-seconds for a request.

**Fix.** The price doubles for listed domains too, up to 256 requests. Only desks keep the flat price, since the operators list each one. A quota for each domain was set aside: an entry would have to name its domain, and one account could still use up that of all its neighbors.

**Cost.** While the list is long, an owner at a listed domain pays what an unlisted one does: 17 core-minutes at most.

**Test.** `price_rises_for_all_but_desks_and_half_of_the_list_stays_for_listed_addresses` in `qcf-protocol`.
