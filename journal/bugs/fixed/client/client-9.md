# client-9: a stopped sync had listed nothing, and no fetch listed its tips

**Found by** a model-run test of the client.

**How it showed.** A sync was stopped while it waited for a receipt. The next fetch had 0 messages.

**Cause.** The read had marked its messages before the collection of receipts ended.

**Fix.** The claims of [client-5](client-5.md). The library confirms them as its last step. A cancellation during that commit, or while the bindings pass the report to the app's thread, drops a `ReportGuard`, which makes them unreported again.
One window remains: between the bindings' last poll and the app's next line, which the library cannot see. The messages are in the inbox then.

**Cost.** See client-5.

**Tests.** `tests::listing::sync_that_is_cancelled_during_a_collection_leaves_its_messages_to_the_next_call` and `report_that_does_not_reach_its_caller_is_repeated` in `qcf-client`.
