# vote-1, runbook-5: the fix of slot-1 brings back deleted messages, and nothing said so

**Found by** two model-run tests of the fix for [slot-1](bug-slot-1.md).

**How it showed.** A request that had been deleted under 0.2.0 was listed as new after the upgrade. The read starts at a multiple of 32, so in a short log it was 31 days old.

**Cause.** 0.2.0 kept neither the closed period's cursor nor the ids of deleted messages. So the profile cannot tell a deleted message of the last hour from one that arrived late.

**What was done.** The changelog tells users. It remains the cost of that fix: once, and only for a profile whose last fetch with 0.2.0 fell in 57 minutes of 30 days.
Skipping the records before the last hour would narrow it and not end it, and was not built.
