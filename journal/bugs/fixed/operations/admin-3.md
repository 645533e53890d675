# admin-3: a server without its network file waited in the old founding

**Found by** a model-run test of the operator's tools. After a reshare and the loss of its data disk, it drew a new seed and waited for ever, and `server check` passed it.

**Cause.** A missing `network_file` was taken to mean that the network was not founded.

**Fix.** If the key directory holds the network that the founding created, the server restores the file from there.

**Cost.** None measured or expected.

**Test.** `server_that_loses_its_network_file_after_a_reshare_restores_it`.
