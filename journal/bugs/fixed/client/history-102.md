# history-102: a cancelled note is restored from its codename

A model-run test of 0dcaf61f with random commands found it, and 24 restores that listed a note twice. It is [clients-7](clients-7.md), which
has the cause, the fix and the test.
