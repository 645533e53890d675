# clients-205: a second restore warned of periods that had been read

**Found by** a model-run test of the code after 0dcaf61f.

**How it showed.** A restored request moved to a shared mailbox when a second restore found another. The profile then warned of the first request's deleted period, which it had read to its end.

The cause, the fix and the test are those of [clients-202](clients-202.md).
