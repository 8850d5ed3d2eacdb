# A node that caught up held all its requests until a flush ended

**Who found it.** Traces of [the main job](../runs/six-minutes-with-direct-sweeps.md#the-disk), after a restart.

**How it showed.** Every worker of the returned node stood for about a second. So did the requests of the ranges that it led again, and its acknowledgements.

**The cause.** A backlog is applied faster than a buffer is flushed. Once the buffers hold 1.75 times the size of one, each commit waits for the whole flush, on its worker.

**The fix.** From 1.5 times that size, no follower's backlog has a turn until the flush has ended. The last quarter of a buffer is left to the work that somebody waits for, which is 1.7 s of the main job.

**The cost.** The catching up is no slower, since it waited for the same flush before. The entries stay in memory meanwhile, within the share that they already had.

**What stays.** If the disk is slower than the writes themselves, the workers still wait for it. That is what slows the writers.

**The test** is `TestBacklogsLeaveNoRoundWaitingForAFlush`, with the mutant `backlogs-await-a-flush`.
