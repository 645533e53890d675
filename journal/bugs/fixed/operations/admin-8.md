# admin-8: `cluster replace` panicked after `qcf change` had removed a server

**Found by** a model-run test of the operator's tools, as a lead.

**Cause.** The launcher took a server directory's number for its index in the roster. After a removal the last number is out of range, and the others name the wrong member.

**Fix.** It compares the roster's peer addresses with the cluster's before it creates anything, and refuses with the cause.

**Cost.** None.

**Test.** `removed_server_erases_its_keys_and_the_others_move_down`.
