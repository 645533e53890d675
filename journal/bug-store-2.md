# store-2: a watch starts no poll while a commit holds the profile (open)

**Found by** a model-run test of a lead from [source-2](bug-source-2.md).

**How it shows.** A poll that is due during a commit starts when the commit ends. On a slow link it also ends later, so other polls are skipped in place of it. And a commit is longer for whoever holds the key.
After 400 requests to one address, `qcf watch` held the write lock for 286 ms in all, and for 94 ms at a neighbour in the mailbox (medians of 8 runs each, on an overloaded host).

At the default interval of 10 s, a mailbox's poll falls into that difference after about 2% of such floods. Its due time is secret, so an observer would need many floods. That attack was not run.

**Cause.** A poll reads the profile for its cursors. Without a proxy it reads the profile again just before it connects, to see whether a proxy has been set since.

**Options.** These were judged on paper, and none was built.

| Option | Verdict |
|---|---|
| Plan each poll a fixed time ahead | It hides shorter waits only, and only with a proxy. A request that was just deleted is polled once more |
| Check the proxy ahead too | A watch could connect directly after the user has set a proxy, which is worse |
| Read through a second connection | SQLite blocks readers while a commit writes and syncs, which also takes longer with messages |
| Keep the cursors and the proxy in memory while this process holds the lock | Left to try. It does not cover the commits of another process |

**Test.** `watch_polls_while_a_commit_holds_the_profile` in `qcf-client` is expected to fail.
