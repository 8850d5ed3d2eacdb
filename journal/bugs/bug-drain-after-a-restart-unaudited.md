# The trail lacked a drain after a restart, and the logs lacked `check removal`

**Found by** the independent test of the clients.

**How it showed.** A node was drained, restarted and drained again within a minute. The trail lacked the last drain, in 3 runs of 3. No node's log had the trail's `check removal`.

**The cause.** Equal entries of one minute count as one, unless they are of different occasions, and a restart began to count those anew. `check removal` comes with an inspection, which is not logged.

**The fix.** A drain's occasion includes its process. A node logs what it witnesses.

**The tests** are `TestTrailHasADrainAfterEachRestart` and `TestLogHasTheEntryThatANodeWitnesses`.
