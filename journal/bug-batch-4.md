# A listing can show a message of a commit that is then rolled back (open)

**Symptom.** In the promise check's `links`, on a host with 155 runnable tasks on 32 cores, `qcf inbox` listed a request, and 0.8 s later did not. The next sync downloaded and listed it again, so
nothing was lost. A fetch in between started from the advanced cursor, and ended `stale`. The rules `delivery` and `prefix` reported it, once in about 25 runs of different scenarios. It does not depend on mixing.

**Cause,** from the record and the code; it is not reproduced. A fetch was killed after it had written its pages and before it had deleted its journal, while a `qcf reply` had the same profile open. A read
that finds the lock held uses the file as it is, and ignores the journal. So while one process rolled the commit back, the others read it.

**Not tested:** whether `qcf outbox` can upload the envelope of a killed send in that moment. Its note would then arrive, and also be a draft again.

| Option | Why it is not done |
|---|---|
| Wait for the lock whenever a journal exists | The wait shows how long a commit takes, and so what decrypts |
| Wait only for a journal without a holder of the `RESERVED` lock | It leaves the read beside a writer that is killed afterwards, and `F_GETLK` does not show the locks of the reader's own process |
| Read the journal's pages in place of the file's | It always gives the last finished commit, and is the fix. It needs a VFS, or a copy of the file in memory. |
