# A prune makes a restore fail that cannot write to the place

This bug is open.

**Found by** the fixer of [prunes beside restores](bug-prune-beside-a-restore.md).

**How it shows.** A restore of an old time may only read the place, so it leaves no hold, and warns. A prune deletes that time's files, and the restore fails on a missing one. It gives no wrong data.

**What was fixed.**

- The restore of a prefix tried only the command's own access, and that of a cluster only one node's. Now every live node is tried, so one that may write is enough. A node that does not see the full backup is passed over, where it used to leave the hold on its own disk.
- A hold named the restored time. If a full backup that was under way then ended, that time came to rest on it, and a prune deleted the older one that the restore was reading. A hold now names the full backup.

These cost nothing. The tests are `TestOneNodeThatMayWriteKeepsAPruneFromARestore` and `TestHoldOutlastsAFullBackupThatEndsDuringTheRestore`.

**Why no fix is possible for the rest.** A prune knows only the place, and must work when the old cluster is lost. It cannot know of a new cluster that restores.
If no node of that may write, the place has the same bytes with the restore as without it. So the prune does the same in both cases, and without the restore it must delete what it is told to.
Nor can the restore protect itself. To copy or open every file first takes time in which the prune can come, and S3 and NFS do not keep a deleted file for its reader.
To refuse such a restore would make it fail every time, and a place that nobody can write to could never be restored.

**The expected failure** is `prune-beside-a-read-only-restore`, in `TestPruneSparesARestoreThatCanWriteNothing`.

**Weighed for 0.5, and not built:** a prune in two steps, which withdraws the times and deletes their files a day later. That would close it.
But a prune could then no longer free a full place, and every place would keep a day more, to spare a restore of a time that its operator has asked to delete. That restore fails with an error, and gives no wrong data.
