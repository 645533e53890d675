# The rules between editors of a draft

**Problem.** The command line and the page each resolved conflicts themselves, the former across several transactions. A model's review counted 34 bugs in them.

**Decision.** `send/editing.rs` has the rules, each in one transaction: `save_edit(draft, expected_version)` and `begin_resend(entry_id)`. A send and a deletion take the same version.

| Option | Result |
|---|---|
| The version is a hash of the text | Chosen. Stored drafts keep their format. Its halves cover the recipient and the note, because another address alone must not restore a deleted note |
| A stored counter | Needs a migration, and calls two equal texts a conflict |
| A resend's id is random, and stored in a new table `resend` | Chosen |
| That id is a hash of the entry's id | Its tombstone would tie the profile to a deleted record for good |
| `begin_resend` stores the note as a draft | A declined question would leave a copy that outlasts the entry's deletion |

**Wrong guess.** That this would delete code. The two interfaces lost about as many lines as the library gained.

**`qcf-uniffi` and `secret_undo.rs` stay.** The review proposed an explicit acknowledgement and a key change that cannot be cancelled. The bindings document that a cancelled fetch leaves its messages to the next one,
and that a cancelled change keeps the old secret. An existing app would never acknowledge, and so get every message again; one that discards the new key after a cancellation would lose its profile.
