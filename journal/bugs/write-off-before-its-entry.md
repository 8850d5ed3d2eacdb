# A forced removal's steps acted before their audit entries were saved

**Found by** the independent test of the fixes to backups, by reading.

**How it showed.** In a test, a node recorded a write-off while no disk had the entry. A kill just then would have kept the one and lost the other.

**The cause.** A node that is cut off [must accept these steps](bug-action-without-its-entry.md), so they did not even try to save their entries first.

**The fix.** They save them first, on the node and on its keepers. They still go ahead if no keeper answers. The entry then shares its one disk with the step, until the cut heals or the command reaches its next node.

**The cost.** Each step waits for one more save, or for 2 s on a node that is cut off.

**The test.** `TestWriteOffIsRecordedAfterItsEntry`.
