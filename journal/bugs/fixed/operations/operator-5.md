# operator-5: `qcf status` counted a server that cannot vote

**Found by** a model-run test of the operator's tools. A server whose clock was 60 s behind was `active`, and the next failure stopped the network despite a margin of 1.

**Cause.** A server answers every probe from the votes of the others.

**Fix.** A server answers `ProbeShare`, which only the health check sends, only while its own state is `active`. It then shows as `recovering`. A lying server can still claim to vote, as the manual says.

**Cost.** None measured or expected.

**Test.** `server_whose_clock_keeps_it_from_voting_is_no_part_of_the_margin`.
