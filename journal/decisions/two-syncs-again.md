# Two syncs again

Release 0.5 writes no copies. Each frame of the Raft log is synced, and then marked by a second sync, as in 0.3.

## The problem

[One sync with a copy](last-write.md) took a power cut for damage if it tore a frame and garbled two pages of its copy. That entry priced this as a refill.
But a power cut reaches every machine at once, and two such disks leave a range no majority. An outside test did that, and [the cluster never served again](../bugs/torn-copy-stopped-the-cluster.md).

## The options

| option | why not |
| --- | --- |
| A better rule for one disk | There is none. The tear leaves the very bytes that damage after the acknowledgement leaves, as the model in `internal/testing/model/lastwrite` shows. |
| Open as a store that may lack its last write, and ask the peers | With two such disks no peer can tell either. The third may be behind, and the frame may have been acknowledged by those two. |
| Take such a state for a tear | Damage to three pages would then lose an acknowledged write in silence. |
| `log.copy-rate=0` by default | That keeps 200 lines of writer, and a setting whose only use is to break a promise. |
| **Two syncs** | It was chosen. |

## What was removed, and what stays

The writer of copies, the trailing mark and `log.copy-rate` are gone. [The reader](../../internal/storage/raftlog/shelves.go) stays, since folders of 0.4 have shelves.
Its tests now run on images that 0.4 itself wrote. New files have format 6, which 0.4 reads, so a node can go back before `seam upgrade`.

A cluster or a backup may still hold `log.copy-rate`, and a command line may name it. Both are passed over, and `seam config set` refuses it.

## The cost

The earlier entry measured both ways in turns, at 550,000 ops/s. Two syncs took 0.9 to 1.9 ms, against 0.5 to 1.1, and added about 1 ms to the median write. The p99 showed no sure difference.
The logs write half as much: 145 MB/s for three, in place of 290. And a disk must again ignore two flushes, not one, to lose a write.

A power cut that strikes while 0.4 still runs can leave such a tear, whichever release then opens the folder.
