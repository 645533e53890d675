# revoke-quota-1: a thief could use up a listed address's entries

**Found by** a model's review, by reading.

**Cause.** An address with 8 entries counted as unlisted, so a list of 4,096 entries refused it. The servers cannot tell the owner from a thief with her mail, so any limit on an address is one that he can reach first.

**Fix.** A listed address is taken for as long as the list has room. Its first 8 entries only give a desk its low price. The rule takes every revocation that the earlier one took, at the same price, so stored blocks execute as before.

**Rejected.** A delay between an address's entries leaves the thief reading during that delay. For a listed domain the limit had protected nothing, since one account has any number of aliases.

**Cost.** The mail of one desk can now fill the second half of the list, at the price that aliases pay: 1,150 core-hours (computed). That is [revocation-price](../../open/revocation/revocation-price.md).

**Test.** `entries_of_a_listed_address_end_its_discount_and_never_keep_it_from_revoking` replaces the assertion that pinned the refusal.
