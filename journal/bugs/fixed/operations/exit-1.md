# exit-1: `change submit` accepted a list whose only relay reached no server

**Found by** a model-run test of the fix for [runbook-3](runbook-3.md).

**How it showed.** The new relay had another network's file. The change applied, and every send and fetch failed until another change.

**Cause.** A relay counted if it answered with its key.

**Fix.** One relay of a changed list must also reach a quorum of the current servers.

**Cost.** Without a quorum, such a submit fails at once.

**Test.** `changes::list_whose_only_relay_reaches_no_server_is_not_submitted`.
