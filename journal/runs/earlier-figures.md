# Earlier figures

This was [the guide to performance](../../docs/performance.md) at 16a4e62d, before the steady path was redesigned. Its words, such as *now* and *latest*, are of that time.

The job is a payments ledger's traffic while archival empties spans, ranges merge and a follower lags. Every answer is
checked, and fsync is on. [bench/README.md](../../bench/README.md) has the method, and how etcd is configured.

Unless a section says otherwise, there are 1 million accounts in 48 ranges, 3 nodes pinned to 4 cores each, and the driver (the program that sends the
traffic) on 8 others, on a 32-core virtual machine with one disk. The machine ran nothing else, but its host did. Latencies are in ms, and CPU for an op
is that of the three servers together. In every run that finished, no answer was wrong, no request failed, the replicas agreed, and
staged bytes ended at 0. Only the runs with 60 million accounts are long enough for compaction and garbage collection to matter.
[The journal](measurements.md) names the commit behind each figure.

Every section but the next was measured at commit 59bf68e or earlier.

## What the latest fixes cost

This compares 59bf68e with 901ca3c, which has nearly all the fixes of [the bugs found since](../bugs/README.md). There are 200,000 accounts in 24 ranges (100,000 for transfers), and the
driver has 16 cores. Each figure is the median of three runs of 10 s, with their range, and those in bold clearly differ. No request failed, and no answer was wrong.

| | 59bf68e | 901ca3c |
| --- | --- | --- |
| write p50 at 100,000 ops/s | 2.5 (2.3 to 2.6) | 2.6 (2.5 to 2.6) |
| write p99 there | 5.0 (4.9 to 5.5) | 5.2 (5.0 to 5.8) |
| the ledger through the etcd API at saturation, ops/s | 200,000 (189,000 to 202,000) | **138,000** (137,000 to 150,000) |
| etcd's current reads at 20,000 ops/s, p50 | 1.0 (1.0 to 1.0) | **3.2** (3.2 to 3.2) |
| etcd's writes there, p99 | 4.5 (4.1 to 6.6) | **44** (38 to 80) |
| transfers at saturation, a second | 42,200 (37,800 to 44,900) | **32,700** (32,200 to 34,800) |
| transfers at 5,000 a second, p50 | 4.6 (4.5 to 4.9) | **7.1** (6.9 to 7.2) |

The ledger's peak through the Go client showed no loss at ddbaf46, on a noisy host: 464,000 ops/s (397,000 to 503,000) against 346,000 (318,000 to 464,000).
The tail at 20,000 ops/s comes from the second half of each run, whose p99 was 130 to 180 ms against 9 or 10 in the first. One run of 59bf68e had 80 ms there.
The likely cause is [the disk's own stalls](../decisions/etcd-write-tail.md), which were seen to do the same at lower rates, and left no trace with the data in memory. That is not proved of these runs.

A transfer now waits for a third commit, so that [a recovery cannot take it from a range that survives](../bugs/f19-recovery-and-transactions.md). A current read through the etcd API
[asks the other stores how far they have written](../bugs/f04-revisions-for-other-keys.md), and often logs an entry. That costs most on a node that is short of CPU: in the scenario `overload-etcd`,
the peak at cede084 was 11,000 to 16,000 ops/s, against about 21,000 in one run at 59bf68e.

The fixes from b48ec34 to be489b5c were measured in the same way. Transfers showed no clear change: 31,700 a second (27,200 to 34,800) against 31,100 (18,700 to 31,900), and a p50 of 7.6 ms against 7.3 at 5,000 a second.
A lone node now [syncs twice for each write](../bugs/bug-lone-node-gave-up-its-tail.md). At 2,000 ops/s its write p50 rose from 0.78 to 1.04 ms, and its p99 from 1.5 to 2.1.

The last fixes showed no clear change at saturation either, on a noisy host. These runs are too short to show what the smaller tables of level 0 cost in compaction.

| | before | after |
| --- | --- | --- |
| the ledger through the Go client, b48ec34 against 8a8a6cf1, ops/s | 378,000 (221,000 to 403,000) | 381,000 (342,000 to 437,000) |
| the same through the etcd API | 129,000 (108,000 to 146,000) | 138,000 (134,000 to 154,000) |
| transfers, 2fe6910f against fecd8eac, a second | 23,500 (19,400 to 30,700) | 27,400 (27,000 to 30,300) |
| transfers at 5,000 a second, p50 | 7.6 (7.5 to 8.1) | 8.2 (7.9 to 8.3) |
| transfers, 2fe6910f against 99759fd5, a second | 30,400 (21,700 to 31,200) | 29,500 (28,500 to 31,900) |
| the same at 5,000 a second, CPU for each in µs | 1,065 (1,053 to 1,082) | 1,122 (1,102 to 1,134) |

While links were cut at random, three pairs of runs on a crowded machine made 52 to 63 transfers through the etcd API at 255830f7, against 60 to 92 at 2fe6910f.

## Targets

The *limits* are a write p99 of 10 ms, a write p99.9 of 50 ms and a read p99 of 5 ms. The *latest changes* are [Seam's own Raft](../decisions/own-raft.md),
[a new shape for Pebble's tree](../decisions/value-separation.md), [prefetching and packed progress records](../decisions/many-ranges.md), a profile-guided build, and many fixes to correctness, among them
[a new rule for returning disks](../decisions/returning-disks.md). With 8,000 ranges they raised the peak by about 30% and cut the CPU for an op by as much. They lowered the main job's write p99 by a quarter to a third.
**Most of the targets set for them are missed.**

| target | result | |
| --- | --- | --- |
| every limit at 400,000 ops/s, with 60 million accounts in 8,000 ranges, for 10 minutes, in 8 GiB a node | [a write p99 of 75 to 96 at that rate](#60-million-accounts-in-8000-ranges), in a run that was void, and of 41 at 200,000; the limits last held at 120,000, before the latest changes | **missed** |
| 40 µs of CPU for an op there, at saturation | 33 to 35 µs at 350,000 ops/s on separate machines, where the version before took 33 at saturation; the run at saturation was void | not shown |
| the peak with 8,000 ranges is 75% of that with 48 | [95, 96 and 93%](#many-ranges-against-few), but the network held back the peak with 48; by CPU for an op it is 73 to 75% | not shown |
| every limit at 300,000 ops/s, while archival keeps pace with the inserts | [a write p99 of 10.8 to 14.4](#the-main-job); at 250,000 the limits held in three runs of three | **missed** |
| 12 µs of CPU for an op with few ranges, at saturation | 12.8 to 14.2 µs, on separate machines of 8 cores | **missed** |
| 900 bytes of tables written for a write | 1,386 with 6 million accounts and 1,505 with 30 million, [on the engine alone](../decisions/value-separation.md#a-second-search-for-a-cheaper-shape) | **missed** |
| twice as many scans of 10 to 100 keys a second | [1.2 to 1.4 times](../decisions/direct-scans.md#what-it-gained), or 11,000 to 15,000 a second from three cores | **missed** |
| with data 50 times `node.memory`, an uncached account costs about one read, and a new key or request ID seldom any | 1.0 to 1.2 reads for an account; [0.25 to 0.29 for a new key](../decisions/table-summaries.md#the-arithmetic) if they fall evenly, and 0.001 if in a twentieth of the keyspace; on the engine alone | met for accounts; **missed** for evenly spread keys |
| 8,000 idle ranges in 3% of a core | 3.5 to 5.8% on a busy machine, in turn with 3.5 to 5.1% for the version before | **missed** |
| the p99s are within 1.5 times the healthy ones, 5 s after a machine or a zone turns slow | the median second's were, for [each of five faults](resilience.md#slow-machines), in one run each | met |
| a new load spreads over nine servers within 15 s, with no rise in p99 | in [9 to 11 s](../decisions/new-load.md), with a write p99 of 7 to 12 meanwhile, against 6 to 7 at rest | the time is met, and the p99 **missed** |
| a server does 85% as much among 48 as among 12 | [54 to 70%](earlier-scale.md#with-the-latest-changes), in one short run | **missed** |

These older targets were last measured before the latest changes.

| target | result | |
| --- | --- | --- |
| every limit at 5 times etcd's saturation (160,000 to 203,000 ops/s), with light archival | all held in two runs of three at 190,000, and in one each at 225,000 and 250,000 | met, but for one run |
| etcd's client is served as fast as by etcd | 146,000 to 166,000 ops/s against 32,000 to 41,000 | met |
| 20,000 adds a second on one key | p99 4.2 | met |
| after a kill, writes resume in about a second | the longest took 0.30 to 0.37 s | met |
| the p99 holds while that node catches up | 10 to 16 in the worst second | **narrowly missed** |
| followers answer 99.9% of reads 500 ms old | 99.994% | met |

## The main job

The nodes were offered 300,000 ops/s for 30 s. Archival deleted 32,700 entries a second, as many as were inserted, and one node was drained and paused for 3 s. The driver had 16 cores.
The version from *before* the latest changes and the version of *now* took turns, three times, each with its own driver. Each cell gives the three runs in order.

    go -C bench run . --systems seam --rates 300000 --driver-cpus 12-27 --duration 30s --faults pause --fault-every 31s --fault-for 3s -- --span-entries 6545

| | limit | before | now |
| --- | --- | --- | --- |
| write p50 | | 5.1, 4.4, 4.4 | 4.1, 3.8, 3.5 |
| **write p99** | 10 | 22.8, 16.4, 16.9: missed | **14.4, 12.4, 10.8: missed** |
| write p99.9 | 50 | 44, 28, 27 | 24, 21, 17 |
| current read p99 | 5 | 13.1, 8.5, 9.4: missed | **7.0, 5.7, 5.05: missed** |
| follower read p99 | 5 | 8.3, 5.4, 5.6: missed | 4.3, 3.7, 3.0 |
| merges | | 142, 138, 141 | 140, 137, 138 |
| replicas subsumed by a snapshot | | 17, 23, 20 | 25, 25, 17 |
| server CPU µs an op | | 32.6, 32.4, 32.7 | 29.9, 30.2, 30.2 |
| driver CPU µs an op | | 19.4, 19.9, 19.1 | 23.0, 23.4, 21.6 |
| seconds that the CPUs waited for the host | | 8.3, 1.2, 0.9 | 6.9, 1.9, 0.4 |

**At 250,000 ops/s, or 21,000 for each server core, the limits held** in three runs of three. The write p99 was 9.5, 8.5 and 8.4, the write p99.9 17, 14 and 12, and the current read p99 4.4, 4.1 and 4.1.

Every follower read was answered, but up to 10% of them by the leader, against 0.01% before. No run was repeated without archival.
The driver, with its checks, makes about 1,400 bytes of garbage for an op.

## Many ranges against few

Three separate machines of 8 cores were offered a closed loop of 16,384 requests by two drivers, on a million accounts, for 22 to 25 s, with no faults and no archival. The versions took turns.
The rates are the nodes' own counts, over 10 to 20 s of each run. These machines spend much less on an op than the one machine of the other sections does, so compare only within this table.

| ranges | | before | now |
| --- | --- | --- | --- |
| 48 | thousands of ops/s | 837, 794, 807 | 814, 824, 749 |
| | server CPU µs an op | 14.2, 14.5, 14.9 | 12.8, 13.4, 14.2 |
| | write p99, of the slower driver | 43, 88, 53 | 37, 38, 32 |
| 8,000 | thousands of ops/s | 596, 606, 596 | 773, 792, 700 |
| | server CPU µs an op | 25.4, 25.0, 24.9 | 17.5, 17.8, 19.4 |
| | write p99, of the slower driver | 203, 195, 240 | 139, 129, 127 |
| | **the peak with 8,000 against 48** | 71, 76, 74% | 95, 96, 93% |

With 48 ranges the servers used under half of their cores, and both versions stopped at the same rate, which is probably that of the machines' emulated network. So the last row is too kind: an op with
8,000 ranges still costs 1.3 to 1.4 times what it does with 48. The driver took 7 to 10 µs and 1,200 bytes of garbage for an op.

## Against etcd, with light archival

*Measured before [the latest changes](#targets), and not since.*

In this section and the next two, archival deleted only 1,280 entries a second.
Each round ran etcd 3.7 to saturation, then Seam with and without archival, then [the baseline](baseline.md). Those three were offered
190,000 ops/s for 30 s, and one node was drained and paused for 3 s.

    go -C bench run . --systems etcd --rates 0 --duration 15s --faults none
    go -C bench run . --systems seam,seam-calm --rates 190000 --duration 30s --faults pause --fault-every 31s --fault-for 3s

| | limit | round 1 | round 2 | round 3 | the baseline |
| --- | --- | --- | --- | --- | --- |
| etcd's ops/s | | 31,930 | void | 40,542 | |
| write p50 | | 3.3 | 2.7 | 2.5 | 4.9, 4.1, 4.4 |
| **write p99** | 10 | **12.5: missed** | **7.3** | **7.7** | 2,427, 1,715, 2,707 |
| the same without archival | at least 2/3 of that | 7.5: missed | 7.3 | 6.8 | |
| write p99.9 | 50 | 22 | 12 | 14 | 4,407, 3,680, 5,161 |
| current read p99 | 5 | 7.0: missed | 3.6 | 3.8 | 2,318, 1,603, 2,628 |
| follower read p99 | 5 | 4.6 | 2.3 | 2.4 | 2,673, 2,140, 3,172 |
| merges; replicas subsumed | | 137; 24 | 148; 21 | 136; 21 | about the same |
| server CPU µs an op | | 47 | 45 | 45 | 50, 51, 51 |

During round 1, the first on a new virtual machine, the host kept its CPUs waiting for 10 s in all, against under 1 s in the others: a busy host is enough to
break the limit. etcd's void run ended within seconds, while loading; when that happened before, etcd had refused the load as too many requests. The driver now loads in smaller batches
after a refusal.

Higher rates, and TLS, one run each:

| ops/s | write p99 | write p99.9 | current read p99 | follower read p99 | CPU µs an op | every limit |
| --- | --- | --- | --- | --- | --- | --- |
| 225,000 | 7.8 | 12 | 3.8 | 2.6 | 40 | holds |
| 250,000 | 9.6 | 15 | 4.6 | 3.0 | 37 | holds |
| 275,000, on a still earlier version | **10.2** | 15 | **5.5** | 3.8 | 35 | no |
| 175,000 with mutual TLS, on that version | 6.6 | 11 | 3.1 | 2.0 | 49 | holds |

So with light archival the limits held up to about **21,000 ops/s for each server core**. What TLS costs is lost in the noise. In two of the five runs with a pause and archival,
the longest current read took just over 0.5 s. That [has since been fixed](../decisions/round-trips.md#current-reads-of-half-a-second): on three machines with every node paused in turn, it now took 34 to 70 ms.

## Latency against load

*Measured before [the latest changes](#targets), and not since.*

![The write p99 against load, for Seam, its baseline, Seam through the etcd API, and etcd](latency.svg)

One run of 10 s a point, with 200,000 accounts, archival and no faults. `--out` draws the plot.

| | thousands of ops/s | write p50 | write p99 | current read p99 |
| --- | --- | --- | --- | --- |
| Seam | 25, 100, 175, 250, 325, 400 | 1.8, 2.4, 2.6, 2.7, 3.1, 4.0 | 4.1, 7.8, 8.6, 7.8, 10.3, 14.6 | 1.7, 4.4, 5.2, 5.0, 6.4, 9.0 |
| the baseline | 25, 60, 100, 140 | 1.4, 1.6, 1.8, 2.4 | 4.2, 5.4, 10.7, 12.9 | 1.2, 2.0, 4.1, 6.8 |
| Seam, etcd's client | 15, 50, 80, 110 | 1.8, 2.3, 2.7, 3.2 | 5.1, 7.5, 13.5, 46 | 3.2, 5.9, 11.8, 44 |
| etcd | 5, 15, 25, 35 | 2.1, 3.0, 4.3, 10.8 | 10.0, 23, 55, 66 | 11.1, 27, 63, 78 |

Seam's points were the first runs on a new virtual machine, which are slower. Up to 100,000 ops/s the baseline's median
is about half a millisecond better than Seam's.

## Saturation

*Measured before [the latest changes](#targets), and not since.*

A closed loop of 1,024 requests, for 12 s (etcd: 15 s), with archival and no faults.

| | ops/s | write p99 | server CPU µs an op |
| --- | --- | --- | --- |
| Seam, its own client | 475,000, 459,000, 489,000 | 11, 10, 11 | 22, 23, 22 |
| Seam, etcd's client | 151,000, 146,000, 166,000 | 19, 20, 17 | 58, 61, 53 |
| etcd (the rounds above) | 32,000, 41,000 | 137, 112 | 302, 237 |

With etcd's client it is the driver that saturates: it used 7.8 of its 8 cores, and Seam 8.8 of its 12.

## 60 million accounts in 8,000 ranges

**With archival keeping pace, no rate has been shown to hold the limits at this size.** The present version has had one complete run. It was on three separate machines of 8 cores, with a round trip
of about 2 ms, the default `node.memory` of 4 GiB, and one driver on a fourth. Each node in turn handed off its leaders and was paused for 3 s.

| 200,000 ops/s for 10 minutes | limit | result |
| --- | --- | --- |
| write p50 | | 8.9 |
| **write p99** | 10 | **41: missed** |
| write p99.9 | 50 | 137: missed |
| current read p99; follower read p99 | 5 | 27; 18: both missed |
| failed requests | 0.01% | none of 120 million |
| wrong answers | none | none, in the traffic or in 88 million keys read back |
| merges; replicas subsumed | | 2,948; 62 |
| server CPU µs an op | | 54 |
| a node's memory at its peak | 8 GiB | 4.1 to 4.3 GiB |
| a node's disk at the end | | 19 to 23 GiB |

Two earlier runs, both with `node.memory=7GiB`, did not come to a proper end.

- **200,000 ops/s for 10 minutes, on one machine,** whose three nodes of 8 cores share a disk, with two pauses and a restart. The traffic and the reading back ended, but a time limit then stopped the run, and its report was lost. What is left is the worst second's
  write p99 in each 5 s. Its median was 14, it was under 10 in 31 periods of 120, and it was over 50 in 8, at most 314. The restarted node was ready in 7.7 s.
- **400,000 ops/s for 6 minutes, on three separate machines,** with a round trip of about 2 ms. The nodes kept up for five minutes, with a write p99 of 75 to 96 in each at the one driver that reported, and no answer was found wrong. The run is void: one node
  crashed midway, through a bug in the table reader that has since been fixed, and in the last minute the other two filled their disks of 25 GB and refused writes.

The version before reached 483,000 ops/s on those machines for 45 s, with no archival, at 33 µs an op. [The journal](../decisions/many-ranges.md) tells what is known of the long tails there, and how a slow follower can stay behind.

The runs in the table below were on 3 nodes of 8 cores, for 10 minutes, with a pause, a restart and a pause. They ran before [the latest changes](#targets), with light archival, on a somewhat slower 32-core machine.

    go -C bench run . --systems seam --node-cpus 0-7/8-15/16-23 --driver-cpus 24-31 --set node.memory=7GiB \
        --accounts 60000000 --ranges 8000 --rates 150000 --duration 10m --fault-every 190s --fault-for 3s -- --settle 30s

| | limit | a lower rate | a higher rate | the first run, on an earlier version |
| --- | --- | --- | --- | --- |
| ops/s | | **120,000** | 150,000 | 100,000, for 8 minutes |
| write p50 | | 2.2 | 2.6 | 2.6 |
| **write p99** | 10 | **6.9** | **10.2: missed** | 11.4 |
| write p99.9 | 50 | 20 | 34 | 132 |
| current read p99; follower read p99 | 5 | 3.8; 3.4 | 4.0; 3.4 | 4.95; 4.8 |
| merges; replicas subsumed | | 2,961; 139 | 2,999; 130 | 2,373; 129 |
| server CPU µs an op | | 109 | 107 | 135 |
| loading | | 193 s | 200 s | 342 s |
| a node's disk at the end | | 15.6 GiB | 16.5 GiB | 13.9 GiB |
| a node's memory at its peak | 8 GiB | 6.7 GiB | 6.4 GiB | 9.4 GiB |
| from a restart until ready | | 7.3 s | 3.0 s | 4.9 s |

One run each; the first run was on the other machine. None was repeated without archival, so that ratio is not checked at this size.

**The aim of 550,000 ops/s is far off.** In a run that raised the rate every 40 s, the nodes kept up with 300,000 ops/s, but the share of writes that spent over 9 ms
in a node was about 0.3% at 150,000, 1.4% at 210,000, 4% at 270,000 and 15% at 300,000. With so many ranges nearly every write is a Raft entry of its own, on state that is
in no cache, and an op costs about twice what it does with 48. [The profile](#where-the-cpu-goes) has no peak left to cut.
[The journal](../decisions/sixty-million.md) has what was tried, and why the first run filled its disk.

## Transfers

These are of votes and decisions, before [batches](../decisions/batched-transactions.md).

A transfer is a debit with a floor, a credit and a journal entry, in three different ranges, under a request ID. There are a million accounts in
1,000 ranges. PostgreSQL 15 has a primary and two standbys on the same cores, commits on a majority, and runs under the same driver
([method](../../bench/README.md#transfers)). No answer was wrong in any run. **Seam misses its targets for speed.** It carries several times what
PostgreSQL does with a commit for each transfer, but PostgreSQL with a client that batches is faster, and costs a sixth of the CPU.
In these runs the client coordinated. Nodes now do, which [lowers the peak](../decisions/a-node-coordinates.md).

| target | result | |
| --- | --- | --- |
| 45,000 a second on Zipf accounts, at a p99 of 20 ms | it saturates at 31,000 to 32,000; at 15,000 the p99 was 22 in one run, and 71 in another | **missed** |
| 45,000 a second through a house account | it saturates at 30,500 to 32,300 | **missed** |
| 12 servers do 3 times what 3 do | 1.4 to 2.4 times | **missed** |
| a dead coordinator holds others up for under 0.5 s | 156 ms at most, in 240 deaths at every step | met |
| transactions slow the main job by at most 3% | the medians of CPU for an op differ by 1%, but the runs by 15% either way | not shown |

Each row below is one run of 8 s. Seam's began only 4 s after its ranges were made, which may not have been enough for their leaders to spread.

| accounts | system | offered | paid a second | p50 | p99 | CPU for a transfer |
| --- | --- | --- | --- | --- | --- | --- |
| Zipf 0.99 | Seam | 15,000 | 14,900 | 8.0 | 71 | 601 µs |
| | | 30,000 | 21,500 | 323 | 6,521 | 425 µs |
| | | 2,048 at a time | 32,100 | 60 | 155 | 299 µs |
| | PostgreSQL | 3,000 | 3,000 | 1.9 | 5.5 | 783 µs |
| | | 64 at a time † | 4,100 | 1.8 | 273 | 692 µs |
| | PostgreSQL, batched | 20,000 | 19,900 | 6.9 | 14 | 66 µs |
| | | 30,000 | 29,900 | 10 | 46 | 49 µs |
| | | 45,000 † | 44,100 | 25 | 235 | 34 µs |
| even, with a house account | Seam | 30,000 | 16,500, and 72,000 in all timed out | 963 | 10,027 | 381 µs |
| | | 2,048 at a time | 20,600 | 71 | 318 | 326 µs |
| | PostgreSQL | 16 at a time † | 590 | 19 | 124 | 2,349 µs |
| | PostgreSQL, batched | 45,000 | 45,000 | 5.8 | 10 | 54 µs |
| | | 70,000 | 70,200 | 8.3 | 18 | 43 µs |

† An earlier run, in which PostgreSQL had too few log segments to recycle. That costs it latency, and may cost it throughput.

Seam was run again after [its choice of a home was mended](../decisions/transactions.md#what-failed), for 10 s each, with 8 s for the leaders to spread:

| accounts | offered | paid a second | p50 | p99 | CPU for a transfer |
| --- | --- | --- | --- | --- | --- |
| Zipf 0.99 | 15,000 | 15,000 | 6.9 | 22 | 557 µs |
| | 1,024 at a time | 31,000 | 31 | 71 | 284 µs |
| even, with a house account | 1,024 at a time, twice | 30,500 and 32,300 | 27 and 30 | 112 and 60 | 298 and 264 µs |

Seam's cost is that each of a transfer's steps goes to a different range, and with a thousand of them few steps share a log entry.
Offered more than it can do, it does less than its peak.

On separate machines of 4 cores, in a closed loop, before the last changes to how transactions wait:

| | Zipf | even | CPU for a transfer |
| --- | --- | --- | --- |
| 3 servers, 1,024 at a time | 25,600 and 25,200 | 25,000 and 28,300 | 273 to 313 µs |
| 12 servers, 4,096 or 8,192 at a time | 59,500 and 36,700 | 59,300 and 47,900 | 380 to 577 µs |

The runs shared a cluster, so each had a thousand more ranges than the last. Two of the twelve machines were slow enough to be given no leaders.
In both Zipf runs on twelve, about 300 transfers timed out.

## Data far larger than memory

The ledger ran at 40,000 ops/s with request IDs, on three separate machines of 4 cores and a driver's. It had 18 million accounts in ranges of up to 64 MiB, archival that kept pace, and one node
drained and paused for 3 s in every 20. A node held 3.9 to 5.5 GB, with `node.memory=1GiB`, of which 0.3 GB is cache. Each run began *warm*, with all files in the page cache.
Then [scripts/cold.sh](../../scripts/cold.sh) cut that to about 0.45 GB, which left the run *cold*, with data 5 to 7 times the caches. A figure is the mean p99 of two periods of 20 s.
*Before* is the version in which a worker or a connection's reader [waited for the disk](../../docs/architecture.md#waiting-for-the-disk), and the two took turns. No answer was wrong, and now no request failed.

| | target | before | now | |
| --- | --- | --- | --- | --- |
| write p99, cold against warm | 1.25 times | 49, 34, 25 | 0.9, 1.6, 1.0, 1.3, 1.4; cold, it was 8.4 to 11.2 ms | **missed** in three runs of five |
| the highest rate that holds the limits | cold, 60% of warm | | Not found: even at 24,000 ops/s the read p99 was 5.1 ms warm, and 6.5 cold. | not shown |
| instead, ops/s at saturation, cold against warm | 60% | 41% | 64 and 74%; on the slow disk, 49% | met, but **not** on the slow disk |
| with 1 ms added to each read, p99 of the thousand busiest accounts | 1.25 times | most requests timed out | writes 1.6, 1.35, 1.35; reads 1.45, 1.2, 1.0 | **missed** |
| refilling a wiped node, cold | 90 MB/s, at 1.25 times the write p99 | 60 MB/s, and 5,485 requests failed | 100, 113 and 109 MB/s, at 2.2, 2.0 and 2.0 times | speed met; p99 **missed** |
| CPU for an op with everything cached, on one machine | 3% more | | 2.5% more at the median of eight pairs, which ran from 11% less to 10% more | not shown |

These machines share their hosts, and their network takes most of a core on each, so one run says little. The slow disk is [bench/slowdisk](../../bench/slowdisk/main_linux.go), on two further cores; a read from it takes 1.4 ms.
[The journal](../decisions/waiting-for-the-disk.md) has every run, and [sizing.md](../../docs/sizing.md) says what follows from them.

**For an hour**, a cold cluster took 40,000 ops/s while its live data stayed at 4.55 GB, with `request.keep=10m` and a pause each minute. No request failed, and no answer was wrong, in the traffic or in 39 million keys read back.
Its driver had only 2 cores, which raises every latency. The figures are the mean of the three nodes, and of latencies the median minute's.

| minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
| --- | --- | --- | --- | --- | --- | --- |
| write p99; in the worst minute | 16.8; 19 | 17.8; 20 | 17.4; 46 | 16.7; 18 | 18.1; 28 | 17.9; 21 |
| current read p99 | 14.4 | 14.7 | 14.5 | 13.6 | 15.0 | 14.8 |
| cores in use | 1.36 | 1.54 | 1.60 | 1.67 | 1.67 | 1.70 |
| memory, MiB | 1,007 | 1,158 | 1,214 | 1,229 | 1,240 | 1,251 |
| disk, MiB | 5,164 | 6,276 | 6,681 | 6,903 | 6,946 | 7,015 |

Latency was level. The rest rose until request IDs began to expire, and in the last half hour still by about 1% in ten minutes. **Memory ended 22% over `node.memory`.**

## A node is killed

*Measured before [the latest changes](#targets), and not since.*

No warning, and a restart 4 s later, in five runs of 30 s at 150,000 ops/s, which is 60% of the highest rate that holds the limits. Only the process dies, so its peers
see its connections close; a silent machine takes longer to miss ([resilience.md](resilience.md)).

| | run 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| the longest write | 338 | 369 | 347 | 324 | 342 |
| the worst second's write p99: before the kill | 13.9 | 11.1 | 6.7 | 6.8 | 6.2 |
| in the 5 s from the restart | **12.4** | **10.2** | **14.5** | **16.0** | **13.3** |
| in the next 5 s | 6.9 | 7.0 | 9.3 | **10.4** | 9.1 |
| the whole run's write p99, the kill included | 10.5 | 8.1 | 7.4 | 7.8 | 6.7 |
| ready after, in seconds | 1.5 | 1.3 | 1.6 | 1.6 | 1.6 |

Run 1 had a busy host. Three runs at 130,000 gave a longest write of 301 to 320, and a p99 of 5.7 to 7.6. [The journal](../decisions/catching-up.md) tells how catching up is rationed.

[Newer runs](../decisions/round-trips.md#a-kill) do not meet the limit in every second either. On three separate machines at 60,000 ops/s, the worst second of the catching up had a write p99 of 10, 11, 14 and 35 ms, against 9 to 25 before the kill.
The longest write took 0.22 to 0.32 s, of which 0.17 to 0.26 s passed before the kernel closed the dead process's port.

## Other measurements

*Measured before [the latest changes](#targets), and not since.*

Without faults.

| | how | result |
| --- | --- | --- |
| 20,000 adds a second on one key, beside 100,000 ops/s | `--hot-rate 20000`, 12 s | the adds' p99 4.2; other writes' 4.1 |
| follower reads 500 ms old, at 175,000 ops/s | `-- --min-age 500ms --max-age 500ms`, 15 s | all answered, 99.994% by followers, p99 1.7 |
| 8,000 idle ranges | `bench/idle.sh` | 3.6, 3.7 and 3.8% of a core |

`make chaos CHAOS='scenario merge-pause'` writes to both sides of 200 merges. The longest write to the right range,
which is the one that pauses, took 9.6, 10.5 and 10.2 ms in three runs; the limit is 100. Between merges it was 54 to 74. On machines
with several times more work than cores, earlier versions took 105 to 748 ms.

## Where the CPU goes

*Measured before [the latest changes](#targets), and not since.*

One node's profile, in a run of 500 ms follower reads and in one with 60 million accounts, while Seam still used etcd's Raft library. The rows overlap.

| | 1 million accounts, 175,000 ops/s | 60 million, 200,000 ops/s |
| --- | --- | --- |
| cores in use | 2.7 | 5.9 |
| system calls, wherever they are made | 34% | 25% |
| the workers' rounds | 33% | 42% |
| advancing Raft; applying | 10%; 7% | 11%; 9% |
| sending to other nodes; receiving from them | 16%; 16% | 11%; 13% |
| taking clients' requests, and doing most reads | 15% | 17% |
| finding a key's version, for reads and writes | | 11% |
| Go's scheduler | 10% | 7% |
| allocation | 9% | 7% |
| flushing the Raft log; draining writes to Pebble | 8%; 6% | under 6% each |

Most of it is the cost of moving small messages, which is why an op gets cheaper as the load and the batches grow. The
designs tried are in the journal: [the tail](../decisions/tail-latency.md), [the transport](../decisions/transport.md),
[the version layout](../decisions/version-layout.md), and [the rest](..).
