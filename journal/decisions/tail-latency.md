# The tail of the main job

> The story goes on in [steady-tail](steady-tail.md), after the steady path was redesigned.

The limit is a write p99 of 10 ms. This is the record of getting from 1 to 2.6 s at 100,000 ops/s to 5.5 to 6.9 ms at 175,000,
in the order in which it happened. Unless it says otherwise, a figure is from 3 nodes of 4 cores on one virtual machine with
one disk, whose host was shared. The host's load moved the p99 by a factor of three between identical runs, which is more than
most of these changes do, so single runs are marked as such.

## A node that is catching up: seconds

The [baseline](../runs/baseline.md)'s p99 is 1 to 2.6 s, all of it around a node's absence. A range looked at alone can be level
while its store is still installing a hundred snapshots, and leaders and follower reads came back to it too soon.

A store now says in its heartbeats and its responses that it is *lagging*: for 1.5 s after it starts, notices that it was
paused, is offered a snapshot, or is sent entries long since committed. No leader moves to it for balance, and clients send
follower reads elsewhere, as they do for a draining node. With the other changes made since the baseline, which were not
measured apart, the p99 of the same run is 10 to 32 ms. Two runs in ten still had writes wait 300 to 600 ms after
the node returned. The cause was not established. The percentiles fit a stall of *all* writes, on both other nodes at once,
while most reads went on. That points at the Raft logs' syncs, and so at the one disk that the three nodes shared with
the returned node's snapshots. It has not been seen in the runs at the end of this page, and
[deleting files](deleting-files.md) turned out to stall the disk in just that way.

## The version cache takes every write

It took a key only when that was read, so each node had to miss once for each account. Lookups in Pebble were 13 to 17% of
a node's CPU in a short run. They are now 1 to 2%. Memtables were doubled to 128 MiB in the same commit (`6aa8ea0`), and the
p99 at 160,000 ops/s without faults went from 22 ms (one run) to 11.7, 12.7 and 13.0. The price is that journal entries
push accounts out of the cache sooner; that was not measured with more accounts than it holds.

## Go's scheduler and collector: little

A trace showed two collections a second, of 5 ms each, which is just the last percent. And a flush keeps a processor for
10 ms while the network waits. Single runs, at 70,000 ops/s on 3 nodes of 2 cores:

| | write p99 (ms) | read p99 |
| --- | --- | --- |
| `GOGC=400` | 5.6 | 2.9 |
| a collection every 5 s | 7.0 | 3.6 |
| and two more processors than cores | 5.5 | 2.6 |
| and flushes and compactions on threads of low priority | 4.7 | 2.1 |

The differences are within the noise. The timed collection stays because it also lets an idle node's heap stay small. The
spare processors stay on weak evidence: 7.0 against 8.7 ms in another pair of runs, for 7% more CPU, but 22 against 20 in a
third. Low priority was left out, since such a thread can hold Pebble's locks, or the collector's pause, while it waits.

## A wrong guess: the write-ahead log's rotation

The engine had been seen to hold all commits while it started a new log, so I moved that off the commit path and stopped
recycling logs (`fba8b1b`). The p99 got worse: 15.9, 16.1 and 16.9 ms against 11.7, 12.7 and 13.0, though the host was also
busier in those three runs. The trace that I should have taken first shows no wait at rotation on that machine, and twice
as many slow syncs of the Raft log once the engine's logs were new files.

Half of the change stays, for a reason found on the way. Pebble had kept five old logs at full size, 360 MB of a 700 MB store, for
ever. The engine now writes over one spare log while it is busy, and keeps none when it is idle. The other half, which put
off the sync and the creation of a log until its first write, had no measured gain and was removed.

## Pacing: less CPU, no less latency

A node uses about three of its four cores at any load from 100,000 ops/s up. An operation costs 85 µs there and 28 to 39 at
saturation: rounds shrink to fit the load, and each pays for system calls and wake-ups. So I tried a minimum interval
between rounds, syncs and sends (`380ceb8`, removed in `386c5dc`). At 160,000 ops/s, three runs each:

| | CPU µs an op | write p99 (ms) |
| --- | --- | --- |
| no pacing | 59, 61, 62 | 50, 14, 17 |
| the client's sends, 400 µs | 55, 58, 60 | 28, 24, 10 |
| workers 500 µs, syncs 800 µs | 61, 47, 58 | 23, 170, 10 |
| everything, 150 to 600 µs | 49, 52, 55 | 142, 37, 13 |
| no pacing, 32 MiB memtables | 63, 61, 63 | 23, 20, 12 |
| no pacing, `GOGC=400` | 62, 53, 62 | 16, 48, 16 |

The worst figures came with a busy host. Sleeping is itself a wake-up, so the saving is small, and the latency shows nothing.
It deserves another try on a machine of one's own.

## Asking what a slow write overlapped

A profile says where the CPU goes, and nothing about the last percent. What moved things was a throwaway build that logged
every log sync, worker round, engine commit, flush and collection of over 1.5 ms, on all three nodes, and every write of over
6 ms. A script then said which of them each slow write had overlapped. At 175,000 ops/s, one run a row:

| | write p99 (ms) | CPU µs an op | slow writes mostly overlapped |
| --- | --- | --- | --- |
| `393fb5f` | 25.4 | 60 | a long round (91%) |
| [commits go to a buffer](write-behind.md); writes to peers are [direct](transport.md#nobody-wakes-to-write); confirmations [gather](current-reads.md) | 15.7 | 59 | a slow log sync (90%) |
| workers [keep the log's pace](workers-and-exclusive-steps.md#how-often-a-worker-runs), and one voter is asked first | 8.6 | 52 | a slow log sync (89%) |
| the same over 40 s, with a node paused | 9.8 to 11.2 | 48 | a slow log sync (95%) |
| files are [deleted gradually](deleting-files.md) | 5.5 to 6.9 | 48 | |

The second row saved no CPU, which I had not expected: the rounds that no longer waited for Pebble just became twice as many.

## A second try at low priority: worse

Linux 6.12 lets a thread that wakes preempt one with a longer time slice. In a first experiment, flushes, compactions and drains
on such threads gave a write p99 of 6.0, 7.6 and 13.9 ms against 9.9, 15.2, 23.0 and 24.7, so I built it properly, with a pool
of threads for all long work (`154d617`, removed in `2a2088b`). Alternating, three runs each:

| | write p99 (ms) | current read p99 | follower read p99 |
| --- | --- | --- | --- |
| low priority | 13.6, 7.1, 7.9 | 4.0, 3.8, 4.1 | 3.4, 3.0, 3.4 |
| none | 6.8, 11.4, 13.4 | 2.8, 2.7, 3.2 | 1.9, 1.6, 1.9 |

The first result had been the disk's luck. The likely reason for the reads is that a thread which the kernel sets aside still
holds one of Go's processors, with the goroutines queued on it. `SCHED_IDLE` (25.2 and 7.1 ms), a short slice for every thread
(23.0, 15.2), no spare processors (14.0, 22.0, 8.1) and huge pages for Go's heap (15.7 against 15.7) showed nothing either.

## Resting compactions: no gain

With 4 million accounts there is always a flush or a compaction near, and most slow writes overlapped one. All three replicas take the same writes, so they do
that work at the same moment, and a majority hides none of it. So I had it rest for up to three times as long as it worked, after every 128 KiB, less as
L0 deepened, and run one compaction at a time (`36b409d`, removed in `b17deac`). I also suspected that [gradual deletion](deleting-files.md) still cost something, and
tried never freeing a file, which bounds what writing over old tables could gain. 170,000 ops/s for 25 s, in turn; the share of writes that spent over 6 ms in a node:

| | files freed gradually | never freed |
| --- | --- | --- |
| full speed | 2.4, 5.4, 1.9% | 3.4, 3.6, 0.8% |
| resting | 2.7, 4.4, 7.8% | 2.9, 1.2, 1.9% |

In another series, with a restart, the write p99 was 9.4, 10.4 and 9.0 ms at full speed and 15.7, 10.7, 16.6 and 7.3 with rests, and the median 0.3 ms better at full speed.
Seven to nine slow writes in ten overlap a slow sync of the log. What slows those seems to be the bytes written, whenever that is: resting
spread the same cost over more requests. Writing over old tables was begun, and dropped for want of a clear gain to aim at.

Pebble also runs one more compaction at once for each gigabyte of debt, and counts the whole base level as debt. A step of 3 GiB (`7ddc590`) showed no gain with
60 million accounts, and let L0 reach 33 sublevels during the load, against 16. The default is back.

## What is left

- An operation costs 48 µs at 175,000 ops/s and 24 at saturation. The difference is system calls and wake-ups for small batches.
- With 8,000 ranges on three nodes it costs 84 µs at 200,000 ops/s ([more](sixty-million.md)). Every write is then an
  entry of its own, and touches some twenty cold cache lines of Raft's state on each node. Owning the replication loop would
  cut that; using the library was judged worth more.
- The three nodes of these runs share a disk, which their logs alone keep busy with over 5,000 syncs a second.
- While one node is away, a commit needs both remaining disks, so it waits for the slower and not the faster.
