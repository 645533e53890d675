# review-5: the bindings called a valid receipt invalid

**Found by** a model-run review of the code, confirmed through the Python bindings.

**How it showed.** `get_receipt` raised `InvalidReceipt` for a receipt that another process had stored under a later epoch.

**Cause.** It verified against the network in memory.

**Fix.** It adds the transitions that the profile has stored.

**Cost.** One more read of the profile.

**Tests.** `test_with_a_later_epoch_a_receipt_is_returned` in the Python tests of the bindings. Its first version changed the cluster before other tests, and broke two of them.
