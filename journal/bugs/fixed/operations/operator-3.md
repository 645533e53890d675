# operator-3: `qcf status` exited with 0 below a quorum

**Found by** a model-run test of the operator's tools. With the gateways of two of four servers closed and their peer ports open, it reported a margin of 0 and exited with 0.

**Cause.** One fresh checkpoint counted as proof of a quorum. It proves that blocks are finalized, but a registration needs a quorum of gateways.

**Fix.** The margin is absent, and the exit code 1, unless a quorum is `active`.

**Cost.** None measured or expected.

**Test.** `status_fails_while_blocks_are_finalized_and_no_quorum_of_gateways_answers`.
