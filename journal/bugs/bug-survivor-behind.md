# A lone survivor that restarts refuses reads at the last write

**How it showed.** An independent test of the core gave the clue, from reading. Three real processes each answered a read at a write's timestamp, and were killed. Each was then started alone, and said that it "has not reached the timestamp" (P19). No answer was wrong.

**The cause.** A commit index was logged only with the next entry or vote. On a quiet range the replica had the entry, but no longer knew that it was committed, however long ago that was, and nobody was left to say so.

**The fix.** Within a second of a commit, a worker logs the indexes that no entry has carried meanwhile, in one write.

**What no fix can give** is the writes of the last moments. Two replicas acknowledge a write, so the third may never have had it. And a follower that has it may never hear that it was committed: its disk is then the same as if the leader had
died before its own sync, when the entry could yet be replaced. It must refuse in both cases.

**The cost.** Each worker makes at most one more write to the log in a second.

**The test** is the script `bug_survivor_behind`.

## The last second

If the nodes were killed at once, all three still refused a read that each had answered (`survivor-behind`).

**The fix.** Before it answers anything from an entry, a replica stores a hash of that entry's position in shared memory, beside the sync counter (`raftgroup/mark.go`). Its next run looks for the hash of each entry in its log's tail.
The hash covers the store's incarnation, so it says nothing to another copy of the disk. A reboot loses it. But a store that has rebooted, or has no sync counter, answers no read until a majority has recorded its restart.

Logging the commit index before each such read was not built. It would make reads wait for a sync, and fail them on a stalled disk. Nor would it cover a write that the replica had acknowledged as leader.

**The cost** is one store to memory for each entry, and 4 KiB of shared memory for each 512 replicas.

**What is left cannot be fixed.** A survivor now reads all that it had applied. An entry that it had yet to apply, or never knew to be committed, is one of the last moments above: the news takes time to arrive and to be acted on, and a process can die in that time.
It must also refuse recent reads after a second. It cannot tell a dead majority from one that it is cut off from, and which goes on writing.

**The tests** are `TestLoneSurvivorReadsUpToTheLastWriteAfterARestart`, on real processes, and `TestRestartCommitsJustWhatThisIncarnationHadApplied`.

[A second reader](../reviews/changed-fault-tests.md#the-showings-that-no-fix-is-possible) found that less is impossible than this says. That part is open, and no fix for it has been built.
