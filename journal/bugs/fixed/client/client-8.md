# client-8: the warning of an expired device never ended

**Found by** a model-run test of the client.

**How it showed.** 215 days after a device had registered, every fetch warned of it, and the `--trust` command in the warning failed.

**Cause.** The device was erased, and the warning came from its notice.

**Fix.** See [page-7](../page/page-7.md). The notice stays in the inbox, without a warning, and says that the keys have run out.

**Cost.** None.

**Tests.** `tests::devices::alarm_ends_with_the_keys_of_its_device` in `qcf-client`.
