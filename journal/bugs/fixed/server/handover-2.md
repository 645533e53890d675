# handover-2: Another network's vote journal ended a new server at its handover

Found by a model-run test that added a server with the key directory of one that a rehearsal network had removed. After the documented deletion of `keys/network.toml`, `server check` passed. At the handover the engine panicked with `replaying notarize from another signer`, and again at each start.

**Cause.** The journal names only epochs. Once the share is erased, `network.toml` was the only file that named the network.

**Fix.** Each start writes the network's id to `votes/network-id`, once the data directory has accepted that network. A start, `change join` and `server check` refuse another id. The manual asks for a new `server init` if the directory has served another network.

**What remains.** A journal that only an earlier release has used has no id, so `network.toml` is still its only guard.

**Cost.** One more file, which earlier releases ignore. A server without a share that was started with a wrong `network_file` needs its `votes` deleted.

**Test.** `start_and_check_refuse_a_key_directory_of_another_network`. Without the write of `votes/network-id` it failed: the start passed the check of the key directory, and only the test's data directory stopped it.
