# deploy-1: One start with another network's file erased the share

Found by a model-run test of deployment mistakes. A server that had lost its data disk got the file of a rehearsal network, and erased its share before it had reached a peer. With the right file, every later start failed.

**Cause.** A key directory named its network only through its saved changes, so not at all before the first. The start took the foreign roster for one that had removed this server, and keys are erased by their roster version alone.

**Fix.** A start, `server check`, and the `change join` of a server that has run refuse a key directory that has keys and none of the network, or whose saved network has another id. Keys of a founding must have the genesis's whole roster, since anyone can copy a master public key into a genesis of his own.

**Cost.** A new server that holds only the keys of a failed founding does not start until it has joined its reshare.

**Tests.** `key_directory_is_refused_unless_it_is_empty_or_has_keys_of_the_network` in `qcf-ceremony`, and `start_and_check_refuse_a_key_directory_of_another_network`.
They were seen to fail without each of these: the call in the start, in the check and in the join, and the comparison of the rosters, of a founding's whole roster and of the saved network.
Neither covers the keys of a later roster. `handover_erases_retired_keys_and_abandoned_attempts` now does, and was seen to fail without that comparison.
