# The core, read afresh, under storms that break the simulator's habits

A second reader went through Raft, the replica, the store, snapshots, the controller and current reads. It found faults only in the handling of
[entries](../bugs/bug-disputed-entry-ended-early.md) and [copies](../bugs/bug-overwritten-before-its-copy.md) around a consistency check.

The simulator was then changed, for the occasion, to do what it never does. None of this is in the tree.

| habit | how it was broken |
| --- | --- |
| A round, a task or a call is never interrupted. | Other workers' rounds, tasks, reads and batches ran at some 40 points inside rounds, splits, merges, removals, installs, syncs and the gate. |
| Values are too small to reach any limit. | The limits on entries, appends, applying, inboxes, collections, point deletes and scans were cut to a few bytes or keys. |
| A crash rewinds the engine to its last sync. | It kept what Pebble had written, and crashes were aimed at the engine's own operations within an install. Nearly every snapshot was a table. |
| A copy of a batch comes within 2 s. | Half of all changes, votes, control messages and steps of snapshots came again up to 15 s later. |

1,450 seeds ran with the small limits, 1,250 of those with the interruptions, 500 with the late copies and 300 with the crashes. One failed, in the added code itself: it took a trap away just as Pebble sprang it.

## A seed that does not replay

Two runs of seed 6000700113 differ. It has a bad disk, so a crash keeps whatever Pebble's own goroutines have written by then: six runs found engines of different sizes at the same restart, beside logs of the same size.
With crashes that rewind the engine, six runs were the same. No order of a map is involved.
