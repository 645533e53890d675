# core-1: A flipped bit in a running server's vote journal made it sign twice

Found by a model-run test of the servers.

**How it showed.** A fenced server's journal was damaged while it waited. When the fence was lifted, it signed a second block in the
same view, and a peer blocked it.

**Cause.** The journal was repaired once, at the start of the process. Each later engine replayed it unchecked, and the library
truncated the page.

**Fix.** The storage repairs each file when it is opened, and a new engine opens all files before it lists the lost views. No check of
a file covers one that was deleted or zeroed, so the engines of one process also share the votes that they have sent or replayed, and
the scheme signs nothing that contradicts them. A vote enters that set only once it is synced: one that was signed and never sent
must not keep a successor from nullifying its view.

**Cost.** One more read of each file when an engine starts.

**Tests.** `later_engine_of_a_process_contradicts_no_vote_whatever_happens_to_the_journal` and
`engine_never_contradicts_a_vote_in_a_damaged_page` in `qcf-consensus/tests/vote_journal.rs`. The first version of the former passed
without the fix, because the voter remembered the leader's first proposal and blocked it for the second.
