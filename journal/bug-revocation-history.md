# revocation-history: after 17 revocations, a fetch was complete and lacked requests

**Found by** a model's review of revocation, by reading.

**Cause.** A registration yields the keys of the address's last 16 generations. A request under an earlier one did not decrypt, like any other user's record, and nothing said so. Someone who reads the mail can revoke 17 times, and so hide the requests that he has read.

**Fix.** The list shows which generations a registration omits. The profile stores a `missing_key` warning for each open period in which one of them was used, unless an earlier registration has given it that key.

The requests are still lost. All keys would make the shares' size and cost grow with an attacker's entries. A limit on an address's revocations would let a thief use them up and keep the last one.

**Test.** `a_registration_that_lacks_the_key_of_an_early_generation_has_a_warning` in the server's simulation.
