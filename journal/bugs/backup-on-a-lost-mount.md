# A backup succeeded on the disk beneath a lost mount

**Found by** an outside test of recovery. The manual admitted it.

**How it showed.** All nodes shared a machine, whose share was unmounted. The next backup was full, went to the local disk, and succeeded.

**The cause.** Only the other nodes could tell a missing mount from a folder that had been emptied, and here they all saw the same.

**The fix.** A job records the mount point and the type of the file system that its newest manifest went to. If the place is on another and lacks the job's newest full backup, no node claims it or writes there. `seam backup stop` forgets that.
A place that is empty on the same file system gets a warning and a full backup.

Refusing every empty place would be simpler. But scripts move the old folder aside before each backup, as the manual of 0.4 allows.

**What is left.** The very first backup to a place has nothing to compare with.

**The test** is `TestBackupDoesNotBeginAnewOnAnotherFileSystem`.
