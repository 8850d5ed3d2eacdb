# A write among thousands of ranges

> Later work replaced the messages for each range with [frames](frames.md), and measured [the whole job](../runs/whole-job.md) again.

Workers and readers prefetch the replicas of a batch together, and a drain writes all its progress records as one entry. A connection's reader
takes all the batches that wait as one, sockets avoid BBR, and Pebble runs one compaction at a time until it falls behind. With 8,000 ranges
an op now costs about 30% less than at `89fcf31`, but the targets for the write p99 are still missed ([performance.md](../runs/earlier-figures.md#targets)).

Unless it says otherwise, a figure is from three separate virtual machines of 8 cores, with two drivers on two more. Their network is emulated by a process on each, with a
round trip of about 2 ms, and their hosts were shared: a machine lost up to two of its cores for seconds at a time. So CPU for an op can be compared there, and tails only roughly.

## The problem: waiting for memory

After [Seam's own Raft](own-raft.md) the profile was flat, and much of it lay in functions that only read a field: `Descriptor.Span`, `Config.Position`, `Replica.ID`. A replica is
1,200 bytes that point to some twenty other objects, and a range takes a few writes a second, so each is a miss. On one such virtual machine, while it was busy, a small program measured:

| ns for each, at random in 64 MiB | small pages | huge pages |
| --- | --- | --- |
| a load that depends on the last | 405 | 188 |
| a prefetch that depends on nothing | 7 | 2 |

So misses are dear in a row, and nearly free side by side.

### The options

1. **Flat state:** one cache line for each steady range, apart from the replica. It is a second copy of the truth, with a passage between the two. Not built.
2. **Prefetching** (`23529d9`). A round already has its inputs in hand. For 16 at a time it fetches each replica, then what each points to, five levels deep. A hint cannot change an answer.
   Go has no prefetch, so `base/prefetch` is a few instructions of assembly.
3. **Packed progress records** (`b77f938`). Each applied entry rewrites its range's record, which among thousands of ranges meant another insert into the memtable for most writes.
   A drain now writes them as one entry, and they reach their own keys once in 8 MiB.
4. **Huge pages for everything,** by the kernel's setting.
5. **Two workers in place of four.**

A million accounts in 8,000 ranges, with 6,000 requests in flight, for 25 s, in turn, and without the compiler's profile:

| | thousands of ops/s | server CPU µs an op | write p99 ms |
| --- | --- | --- | --- |
| before (`4c569aa`) | 551, 564 | 24, 24 | 60, 46 |
| 2 and 3, which were not measured apart | 651, 687 | 20, 19 | 36, 39 |
| and 4 | 633, 681 | 19, 18 | 36, 35 |
| and 4 and 5 | 619 | 18 | 40 |

Seam does 2 and 3. Huge pages save another 6%, and an operator can have that by setting `transparent_hugepage=always`. The node does not ask for them, since whoever first touches one
[waits for all of it](write-behind.md), and with 48 ranges they saved nothing. Fewer workers cost less and peak lower.

The map from keys to ranges now searches eight bytes of each key, after what its neighbors share (`9a2d70d`). Among 9,000 ranges a lookup went from 163-204 ns to 124-149, and from 790-897 to 552-588 when cold.

## The problem: a p99 of seconds with 60 million accounts

One run at 250,000 ops/s had had a p99 of seconds, and a node that never caught up. We ran it again at `4c569aa`, and watched each node every 5 s. **The whole of it did not come back**, but two things that look like its halves did.

**Reads of seconds, on one driver.** For its last 30 s, after a node had been stopped for 20 s, one driver's reads took 4 to 10 s and 3,859 failed, while the other's worst second was 1.2 s. Long before that, both saw a p99 of 40 to 60 ms while the nodes measured about 10.
So the queue was between a client and a node's store. We guessed twice:

- *BBR.* These machines default to it, and it paces bursts. A first pair of runs showed a p99 of 13 ms against 10, but one of them turned out to have had only two nodes, and the second pair was alike.
  The servers used 6% less CPU with CUBIC, and on one machine the write p99 was 10.6 ms with BBR and 8.3 without, in one run each. It stays (`ea97dcd`), on that weak evidence.
- *One reader.* A connection's reader took each small batch alone however far behind it was, so it never had 64 reads to share with another core. That feeds itself, and is mended (`1c3c10f`): on one machine the write p99 was 11.1 ms without and
  8.3 with, again in one run each. But seconds came back once with it mended.

That time a node was losing 1.5 to 1.9 of its cores to the host, and the driver that suffered had lost 2.6 times as much as the other since it started. The emulated network runs on those same cores.
**So the likeliest cause is the machines**, and it is not proved.

**A follower that stays behind.** A majority commits without the slowest node, so under a load that two nodes can just carry, nothing slows down for the third. Once the logs pass `log.max-bytes` it needs a snapshot for
each range, and under load a node installed only 2 to 4 of those a second, since each forces a flush. Loading the accounts does this: the slowest node took from 194 to 2,811 snapshots, and caught up within
a minute of the load's end. A node that was stopped for 20 s at 250,000 ops/s led again 25 s later, and one that had missed a minute at 400,000 caught up in 30 s without writes. **This is not mended.** A node whose host is slow for long can stay behind for as long.

The run also ends with only 3 to 5 GB free of those machines' 25, and a store that is short of room falls behind on purpose. A later run at 400,000 ops/s did fill them, and its last minute looked much like the first report: a p99 of seconds, and refusals. So a full disk is the other suspect.

A complete run at `e2f072d`, of 200,000 ops/s for 10 minutes on such machines, did not collapse: no request failed, and the write p99 was 41 ms. That of the median second was 22 ms, and of the worst 566.
It was meant to have `node.memory=7GiB`, and by mistake had the default of 4.

## Compactions come in bursts

Pebble starts one more compaction for each gigabyte of debt, and level 0 alone is that much when it falls due. So a node wrote 80 MB/s for a while and then 350 to 540, and in those seconds 17 to 45% of writes spent over 10 ms in it, against under 1% in
quiet ones. It now runs one at a time until level 0 has 16 sublevels (`173c53e`). At 350,000 ops/s for 90 s, one run each:

| | writes over 10 ms in each node, % | a node's disk writes, MB/s |
| --- | --- | --- |
| up to four at once | 4.6, 9.7, 8.1 | 172 to 193 |
| one | 4.3, 23, 1.9 | 139 to 152 |
| one, held to 100 MB/s | 4.7, 2.5, 6.0 | 123 to 131 |

The bursts fell to under 300 MB/s, but **the tail shows no sure gain**: the 23% is one machine, which began the run short of CPU, and a driver's write p99 was 42 ms against 38. The load that took 2,811 snapshots also had this change. It stays because it bounds what the log's syncs
queue behind. The limit on the rate was not kept. Since snapshots also wait at 16 sublevels, a second compaction now starts at 14, and all four run at 16. That was not measured apart.

## How long a worker gathers

We had suspected the worker's millisecond of gathering. On one machine, with 3 nodes of 4 cores at 240,000 ops/s in the main job, one run each:

| | write p50 | write p99 | read p99 | server CPU µs an op |
| --- | --- | --- | --- | --- |
| as it is | 2.8 | 8.3 | 4.2 | 32.5 |
| gathering for 300 µs | 2.8 | 10.3 | 6.5 | 35.9 |
| not at all | 2.4 | 8.9 | 5.0 | 36.4 |
| one worker, not two | 3.0 | 9.5 | 5.3 | 30.4 |
| no spare processors | 3.1 | 9.1 | 4.5 | 31.7 |
| scans in pieces of 64 KiB, not 512 (two runs) | 3.1, 3.1 | 9.0, 9.9 | 4.9, 4.8 | 33.9, 33.8 |
| huge pages (two runs) | 3.0, 3.0 | 9.1, 8.3 | 4.7, 4.2 | 33.2, 33.1 |

Gathering costs 0.4 ms at the median and nothing at the p99, and saves a tenth of the CPU. Nothing here was changed. Another run as it is, the first on a new machine whose host kept it waiting for 86 s, had a write p99 of 27 ms.

## Idle ranges

A quarter of an idle node's time went to counting its replicas for gossip, several times a second. Beyond a thousand replicas it now counts less often (`ab7abe3`). The target of 3% of a core is still missed, and an idle node takes no less than at `89fcf31`. What is left is garbage collection and returning memory (a third), and watching the ranges' health (a fifth).

## What was not built

A write still allocates, and makes a new `View`. Acknowledgements are still by the range and not by the frame, frames are not logged as received, and followers still read a key before they overwrite it. In a profile with 60 million accounts at 350,000 ops/s, allocation
is 5%, taking Raft's messages 4% and prefetching 4%, so each of the first three could save a few percent. The rest is system calls (18%), finding a key's version (18%), the memtable (8%) and compactions (8%).

At saturation the nodes still use only 3.5 to 4.8 of their 8 cores. The emulated network takes more than another core there, in one process, and we could not drive past it.

## A wrong step

The first prefetching was written with iterators, whose closures made every batch's list of calls escape: 4 KiB of garbage for each. Only a profile of allocations showed it.
