# signer-5: `export-network` beside a 0.2.0 server wrote the previous epoch

**Found by** a model-run test of an upgrade. With 100 ms added to the server's syncs, it did so after 5 of 5 changes.

**Cause.** A server writes a change after a snapshot. [runbook-3](runbook-3.md) asks the gateways meanwhile, and those of another wire version give no answer.

**Fix.** The command also reads the epoch of the running server, and waits until the key directory has it.

**Cost.** It waits up to 30 s, and then fails. If no gateway answers and the server is stopped or behind, it still writes the epoch that the server knows, and names it.

**Test.** `export_waits_until_the_running_server_has_written_its_epoch`, seen to fail without the fix.
