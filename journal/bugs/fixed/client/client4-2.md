# client4-2: after `qcf outbox --search`, saved notes were never erased

**Found by** a model-run test of the clients, on 95351c0.

**How it showed.** A search on day 9 found the receipt of a note of day 0. That note and every later one outlasted the profile's last fetch.

**Cause.** A note's age came from its receipt, and that of a search has the time of the search. The scan stops at the first note that is too young.

**Fix.** The age counts from the receipt or the record's expiry, whichever is earlier. A fetch or sync that has no mailbox also erases the expired notes, by the last agreed time that the profile has.
That covers a search after the end of polling, and a profile that had kept its notes.

**Cost.** Such a fetch takes the profile's write lock.

**Test.** `late_search_keeps_no_saved_note_from_expiring`, which failed without the fix.
