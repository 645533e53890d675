# Changing the ledger's rules under stored blocks

**Problem.** A start executes the block log again, and a late server executes fetched blocks. A changed rule or derived record therefore makes old blocks invalid. With wider manifest entries, all four servers of an
upgraded cluster exited at every start if a batch had finished after their last snapshot. A new rule on dealers would have done the same to a large roster in a reshare.

| Option | Verdict |
|---|---|
| Execute a block again under the old rules if its digest differs, as for pass counts and beacons | Each rule adds a guess, and an invalid block costs two executions |
| Switch the rules by a change that 27 operators approve | The bugs stay until they do, so the default is not safe |
| **A version in the header** | Chosen |

New blocks have version 2. `Ledger::version` selects the rules while a block is executed, and a voter refuses a proposal of version 1. A block that was notarized before the upgrade is still executed and finalized as an ancestor.
All servers upgrade together, because the wire version has changed too.

**Cost.** An earlier `qcf receipt verify` or `verifier/` refuses a new receipt, and names the header's version.

**Tests.** `a_block_of_header_version_1_is_executed_and_gets_no_vote`, and the servers and the cluster of `fixtures/0dcaf61f`. I first took the hang of those servers in their test for a refused proposal. The test had given them the
engine's own storage in place of the vote journal, so they found their votes missing. It now opens the journal as a server does.
