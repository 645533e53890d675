# audit-cache-1: a failed write to the audit cache ends the server

**How it showed.** In a model's review of 0dcaf61f, by reading.

**Cause.** Every storage error in the mixer ends the process. The audit cache holds nothing that mixing needs, and faulty peers influence what is written to it.

**Fix.** Once it is open, the cache logs a failed write, read or deletion, and counts the file as missing. An export then gets the data from another attester.

**Cost.** None.

**Test.** `a_server_that_cannot_write_its_audit_cache_keeps_mixing`. With the error of one write passed on as before, the servers stopped.
