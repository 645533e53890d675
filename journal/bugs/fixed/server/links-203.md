# links-203: an uplink that suddenly becomes slow stops all blocks for 10 s

**How it showed.** In a model-run test on real processes. One of 4 servers was down, and another's uplink dropped to 1 Mbit/s, with a queue of 2 s.

**Cause.** The window shrank only after a fragment that was sent after the first late acknowledgement. So the whole old window left again first.

**Fix.** Nothing is sent while a fragment is 500 ms late, and such fragments shrink the window without that wait. The longest time without a block fell from 12.5 s to 3.6 s, in one run each. The rest is the data that was already in the link's queue.

**Cost.** After a pause of over 500 ms in either process, a transfer needs a few round trips to regain its rate.

**Test.** Only the script, which exited with 1 before and with 0 after the fix.
