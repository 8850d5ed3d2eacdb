# A backup succeeded on the disk beneath a lost mount

**Found by** an outside test of recovery. The manual admitted it.

**How it showed.** All nodes shared a machine, whose share was unmounted. The next backup was full, went to the local disk, and succeeded.

**The cause.** Only the other nodes could tell a missing mount from a folder that had been emptied, and here they all saw the same.

**The fix.** A job records the mount point and the type of the file system that its newest manifest went to. If the place is on another and lacks the job's newest full backup, no node claims it or writes there. `seam backup stop` forgets that.
A place that is empty on the same file system gets a warning and a full backup.

Refusing every empty place would be simpler. But scripts move the old folder aside before each backup, as the manual of 0.4 allows.

A new place, such as a dated one, is compared with the other jobs' mounts. Its folder is not made beneath one that is missing.

## An archival did the same, and deleted the keys

An outside test of the operator's tools found that. The command writes the files itself, perhaps from a container that keeps nothing, so the cluster now remembers the last 16 mounts that have had archives. No archive begins beneath one that is missing.
Making no parent folder would need no record. But it misses a place just below the mount point, and refuses first runs that have always worked.

**The cost.** A new archive in a folder needs the first range, and a certificate that may write its prefix can see those mount points.

**What is left.** The very first backup or archival to a share has nothing to compare with. Mounts are known only on Linux.

**The tests** are `TestBackupDoesNotBeginAnewOnAnotherFileSystem`, `TestArchiveDoesNotBeginAnewBeneathALostMount` and `TestMountIsLostOnlyToTheFoldersBeneathIt`.
