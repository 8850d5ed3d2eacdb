# A drill took the real cluster's place, with no command

**Found by** a test of 0.3, which [was then put outside the fault model](bug-copy-writes-first.md). An outside test of recovery showed it again.

**How it showed.** A drill started on copies of the nodes' folders. Its following job went on in the real place, a restore gave the drill's data, and the real cluster's job failed.

**The cause.** A job ran wherever its record was. No rule can say which of two clusters is real, but none has to: a job can wait wherever it cannot tell.

**The fix.** A job names up to five stores, each with a hash of its folder's inode and time of birth. Its owner renews those every second, so nodes can move one after another.
A node takes a job unless some named store now has another folder and none has the same. It then says in the record that the job is paused, and `seam backup` resumes it.
A job of 0.4 names no folders. It is paused if most of the nodes that answer found their files copied as they started.
At first only the first start of a copy counted, so copies that had each started once alone ran the job, as a test of the fix found. It now counts until the ranges have recorded that start.

| weighed, and not built | why not |
| --- | --- |
| A mark in each copied folder, until the job is resumed | It must be cleared on every node at once, or a late node pauses the job again. A new, empty node of the drill has no mark. |
| Pause when the addresses or machines have changed | That would catch disk images. But containers change both at an ordinary restart, which must not stop the backups. |

**The cost.** After a move of all folders at once, backups wait for one command. Status and the alert for failing backups say so.

**What is left.** A disk image has the inode and the time of birth too. Its job runs, and the second of the two to back up records a fork, as before.

**The tests** are `TestJobWaitsForACommandOnCopiedFolders` and `TestJobOutlastsMovesOfOneNodeAfterAnother`.
