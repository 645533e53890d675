# liar-1: A private checkpoint kept a restarted server from catching up

Found by a model-run test with a lying server.

**How it showed.** The liar withheld its finalize votes while an honest server was down, so it alone could assemble certificates. It
showed its checkpoint to that server when it restarted. The server stayed `recovering`, and the honest quorum stayed stalled after
the liar was gone.

**Cause.** The server refused every summary more than 8 blocks below the highest checkpoint that it knew, and its status showed only
what it had committed. A certificate proves that f + 1 honest servers have the block, not that any has committed it.

**Fix.** A status shows the highest verified checkpoint. Stalled peers ask for it every 3 round trips, hold its blocks, and commit.
The checkpoint of a summary counts as soon as the summary verifies: otherwise the liar could win the race for the summary, and
withhold pages that nobody else has.

Accepting a lower summary after a failed attempt was not needed. It would not lift the fence either, since the server still knows
of a checkpoint that it lacks. No message changed its format, and there is no cost.

**Tests.** `tests/simulation/private_checkpoint.rs`, with leads of 12 and 70 blocks and with a private summary.
