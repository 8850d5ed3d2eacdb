# A lone survivor that restarts refuses reads at the last write

This bug is open.

**How it showed.** A tester of the core gave the lead, from reading. Three real processes each answered a read at a write's timestamp, and were killed. Each was then started alone, and said that it "has not reached the timestamp" (P19). No answer was wrong.

**The cause.** A commit index was logged only with the next entry or vote. On a quiet range the replica had the entry, but no longer knew that it was committed, however long ago that was, and nobody was left to say so.

**The fix.** Within a second of a commit, a worker logs the indexes that no entry has carried meanwhile, in one write.

**What no fix can give** is the writes of the last moments. Two replicas acknowledge a write, so the third may never have had it. And a follower that has it may never hear that it was committed: its disk is then the same as if the leader had
died before its own sync, when the entry could yet be replaced. It must refuse in both cases.

**The cost.** Each worker makes at most one more write to the log in a second.

**The test** is the script `bug_survivor_behind`. On real processes, the first case passes if the nodes are killed two seconds after the write.

**What is left** is `survivor-behind`. If the nodes are killed at once, all three still refuse a read that each has answered. `TestLoneSurvivorReadsUpToTheLastWriteAfterARestart` shows that, and is expected to fail.
That case could be fixed, by logging the commit index before a read relies on it. It has not been tried.
