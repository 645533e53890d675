# rekeys-4: a removed server with a full key disk kept its share after a later reshare

**Found by** a model-run test of the fix for [operator4-4](operator4-4.md). A stopped server was replaced, and the others reshared again. Each of its starts ended after 2.2 s with the full disk, and left the share.

**Cause.** No peer accepts such a server, so only a relay or gateway can tell it of its removal. It asked them after 3 s without a commit.

**Fix.** A server that starts with a full key disk asks at once.

**Cost.** One request to a relay and to some gateways at each such start. An answer that takes over 20 round trips comes too late for that start.

**Test.** `server_with_a_full_key_disk_erases_its_share_after_two_reshares`, seen to fail without the fix.
