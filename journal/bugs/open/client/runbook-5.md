# runbook-5: the fix of slot-1 brings back deleted messages (open, as vote-1)

The same as [vote-1](vote-1.md).
