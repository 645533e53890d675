# reshare-6: the state of a large reshare exceeds the limit of a snapshot

**How it showed.** In [a model's review](../../../measurements/master-reshare-review.md), by calculation. No release had it.

## Cause

A snapshot and a state transfer decoded at most 4 MiB of control state, and a reshare's dealings may have 3 MiB. But the state also holds the result of the previous reshare, which has the ciphertexts of f members
whenever that had proofs, and a DKG and the revocations. At 51 servers, the two reshares alone have 4.2 MB. During the second one, a restarted server could read neither its snapshot nor a peer's summary.
By calculation, 40 servers stay below 3.4 MB, and the limit was within reach from about 46.

## Fix

The limit is that of a peer's message, less 16 KiB. A peer could already send that many bytes of heads. Lowering the limit of the dealings instead would have made rosters of 45 to 51 servers depend on every member.

**Test.** `the_largest_reshare_with_proofs_fits_a_snapshot` builds both reshares at 51 servers, and adds computed sizes for the rest. It failed under the earlier limit.
