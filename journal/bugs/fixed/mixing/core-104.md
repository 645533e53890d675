# core-104: a holder that once failed to read its shares never counted again

**Found by** two model-run tests (also as operator-107). Four servers restarted in turn with `mixing/` absent for 5 s. The key kept one holder, so blocks refused every send for up to 100 minutes, and the runbook said to abandon an intact key.

**Cause.** `SharesMissing` had no inverse. Only a repair listed a server again, and a repair needs f + 1 listed holders.

**Fix.** A server reports what it finds whenever that differs from the ledger, in either direction. It reads a missing file again every 5 s.

An inverse alone would have been a new bug: the old statement has no time, so a faulty leader could post every honest server's old report again and again. A report therefore names an agreed time and is valid for 30 s, new blocks refuse the undated one,
and a block takes one report for each server and key.

**Cost.** A faulty server can alternate its own reports, at one signature check for each key and block. A faulty leader can prolong a true outage by 30 s.

**Test.** `servers_whose_shares_return_count_as_holders_again_and_no_old_report_removes_them`.
