# proof-9: a registration failed if its work expired before the servers saw it

**Found by.** Model-run tests of mail and of the network on cf182ff, as a lead.

**How it showed.** Two of four servers first answered 11 minutes after the work was done. The call ended with "the servers refuse the
registration". A device that sleeps at that moment has the same effect.

**Cause.** The work for the challenge is valid for 10 minutes and was done once for each epoch. `InvalidWork` counted as the server's
failure.

**Fix.** After that refusal, the client waits until a checkpoint confirms the expiry, and repeats the work once for all such servers.

**Other options and wrong guesses.** Repeating the work at each refusal would let one liar keep the device busy.

**Cost.** One more proof of work in 10 minutes at most.

**Test.** `work_is_repeated_for_servers_that_return_after_it_has_expired`.
