# A backup succeeded on the disk beneath a lost mount

**Found by** an outside test of recovery. The manual admitted it.

**How it showed.** All nodes shared a machine, whose share was unmounted. The next backup was full, went to the local disk, and succeeded.

**The cause.** Only the other nodes could tell a missing mount from a folder that had been emptied, and here they all saw the same.

**The fix.** A job records the mount point and the type of the file system that its newest manifest went to. If the place is on another and lacks the job's newest full backup, no node claims it or writes there. `seam backup stop` forgets that.
A place that is empty on the same file system gets a warning and a full backup.

Refusing every empty place would be simpler. But scripts move the old folder aside before each backup, as the manual of 0.4 allows.

A new place, such as a dated one, is compared with the other jobs' mounts. Its folder is not made beneath one that is missing.

## An archival did the same, and deleted the keys

An outside test of the operator's tools found that. The command writes the files itself, perhaps from a container that keeps nothing, so the cluster remembers for it.

The first fix remembered only mounts. A test of that fix broke it three ways: a container's mount looks the same when the disk behind it is gone, a restored cluster remembered nothing, and a disk that had been replaced was missed night after night.
So the cluster now remembers its last 32 folders, and a restore and a standby take that record along. A folder that has had an archive must have one, whatever its mount. A new folder is compared with the mounts of those and of the backup jobs, and the newest that says anything decides.

To require a flag, or an existing folder, for a new archive would need no record. But it refuses the first runs of scripts that have always worked, and a script that always passes the flag has no guard.

**The cost.** A new archive in a folder needs the first range, and a certificate that may write its prefix can see those mount points.

**What is left.** The very first backup or archival to a share has nothing to compare with, and release 0.4 recorded none. Mounts are known only on Linux.

**The tests** are `TestBackupDoesNotBeginAnewOnAnotherFileSystem`, `TestArchiveDoesNotBeginAnewBeneathALostMount`, `TestRestoredClusterDoesNotBeginItsArchiveAnew` and `TestMountIsLostOnlyToTheFoldersBeneathIt`.
