# client4-7: with a pending receipt, `qcf outbox` hid a dead proxy, and listed nothing on a read-only disk

**Found by** a model-run test of the clients, on 95351c0.

**How it showed.** With its proxy down, the command exited with 0 and no warning. On a read-only mount, it exited with 1 and listed no entry or draft.

**Cause.** The collection discarded a failure of the link, and the command returned any other error before it listed.

**Fix.** `Client::collect_receipts` returns the link's failure. The command warns of that or of a failed write, with the cause, and lists the outbox.

**Cost.** The exit code is 0 in both cases, so a script must read each entry's `outcome`. `resolve_outbox` and the bindings still report no failure of the link.

**Test.** `outbox_lists_and_warns_if_it_cannot_store_or_collect_a_receipt`, which failed without the fix.
