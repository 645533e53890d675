# tool-2: submitting an applied change again failed

**Found by** a model's reading, as two leads, and repeated on real processes.

**How it showed.** With a network file of the change's epoch or a later one, such as a server's own, `qcf change submit` exited with 2.
If the change's new relay had stopped, it said "nothing was submitted", and exited with 1. In both cases the change had applied.

**Cause.** The proposal's epoch and its relays were checked before anything asked whether that epoch had started.

**Fix.** The change is verified against the epochs before its own, and the later ones give the outcome: applied, or superseded.
A failed check of the relays counts only if a fresh checkpoint does not show the epoch.

**Cost.** If no relay gives a checkpoint, that refusal comes up to one timeout (25 s) later.

**Tests.** `applied_change_is_reported_with_a_later_network_file_or_a_stopped_relay`, and a case of `bad_and_superseded_changes_are_refused`.
