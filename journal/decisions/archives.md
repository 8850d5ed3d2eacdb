# Archival as a command

In a trial, archival was a script: pin, export, upload, read back, and delete on a condition. It needed an admin's certificate. One late entry failed the whole month, and a mirror took the million deletions for any others.
The target was a million entries in 30 s, within the main job's limits. [Archival at its real size](archival.md) is about what the ranges do afterwards.

Only the chosen design was built. The others were argued.

## Late writers

| option | verdict |
| --- | --- |
| One condition on the whole prefix, and try again | No. A steady trickle of writes starves it, and the span stays locked while a million keys are read. |
| Save again whatever piece has changed | No. It chases a busy key for ever, and the result has no one timestamp. |
| Delete each key on its own condition | No. It writes a million deletions where a few hundred span deletes do. |
| **One timestamp, and delete round whatever was put since** | Chosen. A piece that is declined is read again, and goes in transactions of half the size. |

That needs no pin. A key that has not been put since the timestamp is the same in any later snapshot, so a run that outlasts the history goes on from a new one.

## Being killed

A manifest that says which parts were deleted cannot be atomic with the delete. It would need a request ID for each part, and a second run to settle those, and a wrong "not deleted" would hide the only copy.
So nothing says that. The archive is the union of its files, and the reader keeps the last version of each life of a key, which `created` identifies. The price is that a key which was saved and not deleted is printed too.
An empty receipt beside each file makes its loss an error. Without one, a file that failed its read-back would fail every later `cat`.

## The mark

| option | verdict |
| --- | --- |
| A record of archived spans in the system keyspace | No. It is small, and is not atomic with the delete. |
| A new kind of deletion in the engine | No. It changes versions, tombstones, snapshots and the comparison of replicas. |
| **A reserved place** | Chosen. Etcd's ordered transactions already carry a step's number through all of those, so no stored format changed. |

A coordinator of 0.3 would drop the flag in silence, so the command refuses until `seam upgrade`.

## Measurements

`scripts/archive-time.sh 1000000 RATE` has entries of about 200 bytes, and a folder on the nodes' disk.

| machine | `--rate` | archive | `cat` | write p99, calm and beside it | read p99 |
| --- | --: | --: | --: | --: | --: |
| four busy cores for everything, at 5,000 requests a second; pieces of 16,384 keys | none | 3.6 s | 2.6 s | 7.5, 24.8 ms | 3.7, 12.9 ms |
| 32 quiet cores for everything, at 250,000 requests a second; pieces of 4,096 | 60,000 | 18.4 s | 3.0 s | 8.4, 7.8 ms | 4.8, 4.8 ms |
| | 60,000 | 18.3 s | 2.6 s | 6.5, 7.7 ms | 4.1, 4.7 ms |
| | 60,000 | 18.3 s | 2.5 s | 8.6, 7.3 ms | 4.6, 4.5 ms |
| | 35,000 | 31.2 s | 2.8 s | 6.6, 7.8 ms | 4.1, 4.3 ms |
| | none | 3.4 s | 2.8 s | 6.8, 8.5 ms | 4.2, 5.4 ms |
| | none | 3.1 s | 2.7 s | 7.2, 7.8 ms | 4.4, 4.9 ms |

Those cores waited at most 7 s for the host. With no limit the archival fills only a third of the 10 s that are measured, and still takes the reads past their 5 ms once. So the default is 60,000.
It was not run beside the whole job, with its 550,000 requests a second and its faults.

Beside four writers that overwrote the prefix's keys at random, 200,000 keys took 5.9 s and 279 transactions on four cores, of which 91 were declined. Two runs while the machine was far busier took 16 and 21 s, and a late put then waited up to 1.4 s.

In the scenario `archive`, 90 s of faults let 3 runs finish and cut 143 short. They deleted 10,902 keys, each of which the archive had in just that version.
