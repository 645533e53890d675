# note-2: an empty restore named too short a wait for a long note

**Found by** a model that sent a note of four records with slots of 1,200 s, and wiped the profile at Accepted. The delivery was due 80 minutes later.

**Cause.** The backup is in the slot of the last record, so that a restore never finds a note that is still on its way. The advice of an empty restore assumed one slot: it allowed
1 hour, and otherwise blamed the address. A source who followed it would have sent her note twice.

**Fix.** The wait is five slots if the servers mix: one for each record, and one for the lead and the mixing. An empty restore cannot know how long the note was.

**Test.** `empty_restore_names_a_wait_that_covers_the_longest_note` restores after the time that the advice names. It was seen failing.
