# fence-1: A start without peers erased the evidence of a lost journal

Found by a model-run test of the fix of [known-11](known-11.md).

**How it showed.** A server whose `votes/` was deleted or restored ran for 3 s without peers. At its next start it did not mark itself, and signed a second block in one view.

**Cause.** A certificate with its vote was compared with the journal's highest file. A fenced engine stores certificates too, so the first run created that file.

**Fix.** It is compared with the highest view whose file holds a vote. If none does, the bound is the view before the first file, since only earlier ones can have been pruned.

A marker with the first run's bound was set aside. If operators went back to an earlier release and later upgraded again, every server would find a stale one and mark itself.

**Cost.** An engine's start reads the journal's last files twice.

**Tests.** The two `a_start_without_peers_*` in `tests/simulation/restore.rs`.
