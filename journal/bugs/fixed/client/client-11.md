# client-11: without a quorum, a fetch took one timeout for each 16 mailboxes

**Found by** a model-run test of the client.

**How it showed.** A fetch of 40 mailboxes took 37 s.

**Cause.** A waiting download was skipped only if no earlier one had got any checkpoint, and a stale one counted.

**Fix.** It is skipped once a download has ended without a fresh checkpoint and none has got one meanwhile (`read/admission.rs`). That covers the due mailboxes of a sync too. The same fetch takes 13.6 s.

**Cost.** In an outage, the skipped mailboxes are not read up to their stale heads.

**Tests.** `tests::shared_link::missing_quorum_costs_one_timeout_for_any_number_of_mailboxes` in `qcf-client`.
