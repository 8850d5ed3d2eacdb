# Mixtures of traffic

## The problem

[Each shape by itself](other-traffic.md) gave a write p99 of 6 to 11 ms. Outside workloads that combine small ranges, large values, spikes and archival gave 18 to 61, on three nodes of four cores. The aim is 10.
We have not seen those workloads, so what follows are causes that give such figures, and not a proof that they were theirs.

## The method

Ranges had 4 MiB at most, and one node was drained and paused for 3 s in each run. The three nodes shared one disk.
A throwaway build recorded each slow write's stages, and every sync, flush, split and long round. It called a write slow from 10 ms on.

`bench/mixtures.sh` has the mixtures that the ledger's driver can make. **Those with a quarter of the journal at its tail showed no trouble:** 6.0 and 6.2 ms on a quiet disk, and 1.5 on tmpfs.
So a throwaway driver made others, and checked no answer. It had tenants with a journal beside their accounts, inserts at random keys, values of 8 bytes to 64 KiB, and archival of its own writes by pages.

| mixture | API | ops/s, and in a spike of 1 s | what is special |
| --- | --- | --- | --- |
| scans | etcd | 12,000; 36,000 | one read in 200 asks for 20 keys of a wide span |
| etcd | etcd | the same | no such reads |
| tails | Go | 30,000; 90,000 | three writes in ten go to two tails |
| queue | Go | 10,000; 20,000 | eight in ten go to one tail, at 25 MB/s |
| spike | Go | 10,000; 100,000 | |
| small | Go | 20,000; 60,000 | `node.memory=1GiB`, and 38 MB/s into each log |

Their peaks were not measured. The spikes are probably above a third of them.

## The causes, and what was changed

| cause | how it showed | change |
| --- | --- | --- |
| **A split held up its right half for 15 to 19 ms.** The engine first packed the range's deferred megabytes, and six syncs of logs followed. | 1.1 of the 1.5% of slow writes in *tails*, and 13 of 16% in *queue* | The leader has the voters pack before it proposes the split. Its first campaign has no pre-vote. |
| **Long scans took every processor.** etcd's `count` covers the whole span, so each page asks all its ranges at once, and a node ran eight scans at a time. | *scans* had 23 to 27 ms, and 37 on tmpfs. Counts then also read values. Without those reads it had 6.5. | While the log is busy, long scans take turns in as many places as there are workers. |
| **The first quiet checkpoint packed all that a burst had left.** | Writes of 10 to 32 MB on all three nodes at once, for up to 83 ms, beside half of the slow writes in *etcd* | A checkpoint packs 6 MiB at most. More waits for 3 s of quiet, and is then flushed. |
| **A spike outran the heap that was ready.** | Rounds of 7 ms in a spike, which is what a new huge page takes here. That this was their cause was not proved. | The heap is ready for eight seconds of its rate, and not two. |

The search for a split's key took 1 to 2 ms, in the background. Exclusive steps took 0.3 ms. Retries in the client and the nodes' collections were each under a tenth of the slow writes.
With 20 splits and merges a second at the busiest accounts, the longest write that waited for a merge took 15 ms.

## What they gain

This is the median time in ms from a split's entry on the leader, in *tails*. Each column is one run.

| until | before | with both changes, and the earlier start below |
| --- | --- | --- |
| the right half's state is durable | 5.2 | 1.4 |
| it has a leader | 13.3 | 4.6 |
| its waiting writes are answered | 19.3 | 9.6 |

So packing first gains about 4 ms. The pre-vote and the earlier start were not timed apart, and each is one sync.

These are single runs of 12 s on a quiet machine, in turns. The later build also had **the three changes that were dropped**, and counts that read no values were in both.

| write p99, ms | scans | tails | queue | spike | small | etcd |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,900 | 34 | 38 | 43 | 19 | 9.4 |
| after | 13 | 11 | 20 | 20 | 19 | 9.5 |

The driver itself lagged in *spike*, by 14 and 7 ms, and by 470 in the first figure. The changes to checkpoints and to the heap **show no gain in any p99**. With the first, the engine's longest sync in one pair of runs of *etcd* fell from 83 ms to 16. In the pair above it rose from 48 to 86, perhaps on the node that was catching up.

The changes that were kept then took turns with the build before, in `bench/mixtures.sh queue --duration 19s --fault-every 19s`. No request failed, and no answer was wrong.
The host was crowded, and the processors waited 18 to 65 s for it in each turn, so these say little.

| | write p99, ms |
| --- | --- |
| before | 75, 33, 67 |
| after | 41, 55, 18 |
| after, with a flush that rests | 13.5, 26, 36 |

## What lost

| option | result |
| --- | --- |
| Four spare processors for Go | *scans* stayed at 25 ms. Eight scans still fill four cores. |
| A range that has just split waits a second, while it may grow ("controller: split a fast-growing range once a second, while it may grow", and its revert) | *queue* had a third fewer splits, but each packed more and took 14 ms for 9. Its p99 stayed at 20. |
| A flush rests after each piece, while the next buffer has room ("mvcc: spread out a flush that nobody waits for", and its revert) | Not shown, either way. In *small* it pushed flushes into the spikes, where they must hurry. It deserves a trial on a quiet host. |
| A right half starts before the reset of its log is durable (undone by "replica: let a right half wait for the reset of its log again") | It saves a sync. The simulator's audit of R34 caught its first form, which spoke before its log knew of it. The second needed a way of its own to finish an install, and changed the course of two tests. |
| The split's entry names the first leader, with no election | Not built. It would save two more syncs, and is a new protocol. |

## What it costs

- Beside a steady stream of writes, long scans have two cores of four, or six of eight. That loss of their rate was not measured. A cold engine's scans are not limited.
- A split of a range that has just been written begins one sync of the engine later.
- After a burst, the logs are truncated about 3 s later, and level 0 gets one more small flush.

## What stands in the way

**The aim is missed wherever one range takes most of the writes and splits ten times a second, or a spike writes 100 MB/s into each log of a shared disk.**

- A split still takes about six syncs in a row, which is about 11 ms here.
- A split's data is written three or four times beside the log: as a pack in Pebble's log, as a table of packs, sometimes in a compaction of those, and in the flush. In *queue* packs are three quarters of the log's bytes.
  Beside any of those, the p99 of the log's syncs is 3 to 5 ms, against 1.1 to 1.6. Splits that are replayed from the Raft logs would need no pack, but would change R18.
- Spare files for the log are filled at 32 MB/s at most, so a faster log grows its file until its first truncation.
- The fences of current scans over busy spans hold up 0.4 to 0.7% of the writes in *scans* for over 10 ms.
