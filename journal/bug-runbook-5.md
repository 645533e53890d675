# runbook-5: the fix of slot-1 brings back deleted messages

The same as [vote-1](bug-vote-1.md).
