# What grew with the number of ranges

A terabyte was 27,000 ranges. At 80,000 on three cores, a rebooted node never got ready, and 2 million routes took over 14 minutes to learn.
This entry has what stood in the way besides [the idle ranges' logs](idle-ranges.md), and the two limits that now keep a large node's work down.

Every figure is a single run on a crowded machine, whose load was 30 to 100 on 32 cores. Three nodes shared three cores unless it says otherwise, and their ranges were nearly empty.
[The last section](#the-final-design-measured) has a quiet machine, and the final design.

## Why a restart collapsed

We had suspected readiness, which fetched the whole directory every 2 s. That was 15% of the profile, and one of five causes.

| cause | how it fed itself | now |
| --- | --- | --- |
| A store that heard no other machine looked at every replica for each vote on the time, to learn whether it may go by its own clocks. | That ran on the loop that sends heartbeats, so its peers went on finding it silent. It was 19% of the profile, even of a cluster that should have been idle. | A count answers that. |
| Each replica that had no leader or no record asked again within 0.25 to 3 s. | The questions of 80,000 took longer than that to answer, so no answer came in time. | Beyond 10,000 replicas, each adds 100 µs to those waits, from a start until the replica has had a leader and been recorded. A failover waits as before. |
| The heap's limit left no room for the replicas. | At `node.memory=2GiB` the limit was 1 GB, and about 600 MB were live. Collections took over half of the processors. | The limit rises by 9 KiB for each replica and 1,200 bytes for each route, beyond the first 64 MiB. |
| Readiness asked all ranges at once, and dropped the answers unless all came in 2 s. | It then asked every member. | It asks 512 at a time, keeps what it gets, and goes by the node's own directory. |
| Gossip, health and the probes described, sorted or judged every replica, some of them several times a second. | They did so only while there was trouble. | They use counts, or skip what is plainly well. Beyond 10,000 ranges a judgment is kept for 100 µs each. |

| | ranges | one node reboots: ready after | all reboot |
| --- | --- | --- | --- |
| before | 70,000, on four cores | not in 120 s | |
| the first, fourth and fifth mended | 70,000 | | 54 s; 41 s |
| the same | 80,000 | not in 100 s | |
| **all five** | 80,000 | **27 s** | **42 s; 33 s** |
| the same | 8,000 | 2.0 s | 3.1 s |

The second and third were mended together, so their gains are not known apart. I had taken the reboot of all for the harder case, and nearly stopped when that passed.

An idle node with 80,000 replicas took 4.5 to 5.1% of a core in one run and 7.2 to 8.7% in another, where it took 27%. With 8,000 it takes 2 to 4%.
With a feed of everything those are 8.3 to 9.1%, and 4.4 to 5.1%. Half of that is still counting its replicas for gossip.
Its leaders look at a quiet range every 40 s in place of 8, so merges and collection begin later there.

## A new store's readiness

A new store may stand for a lost one, so it used to ask every range of the cluster whether it was whole. It now asks those that name it, and those that by the directory lack a live voter.
It asks the other ranges' stores only whether they answer. A range with no majority no longer keeps it unready. It no longer notices a voter elsewhere that is only behind, whose own node is unready.

## The directory

`keys.Map` had two levels, and each change copied the upper one. It is now a tree of any depth, with 64 in a node.

| seconds of CPU to learn | 200,000 routes | 2 million |
| --- | --- | --- |
| before | 16 | over 840 |
| the deeper tree, with 256 in a branch | 5.5 | 83 |
| and merging a long run of routes with the whole table, in steps that double | 2.0 | 33 |
| and sorting them by eight bytes at a time, with prefetching | 1.6 | **29** |

That missed the target of 20 s, and [later runs](#comparing-directories) are about at it. Half of it is the collector, since a route is eight objects and 730 bytes. Routes that were kept encoded would mend that, and take a fifth of the memory.

A status judged each range by itself, which took 0.79 s for 200,000 and 10.7 s for 2 million. It now judges one range for each set of voters and leader, unless those stores tell of trouble.
That took 0.07 and 0.85 s, and still grew with the ranges. Running counts in the directory would not, but findings name ranges, and policies go by spans.

So a node now keeps a *census* outside the directory. The map is immutable, so the census finds what has changed by comparing its nodes with those that it last saw. Learning pays nothing for that, and a change of policy starts it afresh.
With 2 million ranges and 100 elections between two calls, a status takes 5 ms, also beside a dead store, and 57 ms beside a dead zone. The first takes 1.4 s.

### Comparing directories

The benchmark above had flattered a start. Each neighbor sent the node its whole directory, and the node sent it all back to each. Any two new neighbors did the same.

An end that has over 4,096 routes to send now asks for the other's sums, one for each of up to 16,384 parts by range ID, and leaves out the parts that agree. A node gives its sums to one neighbor at a time, and sends nothing large until it has its first directory.
With three neighbors and 2 million routes, 1.01 routes were sent for each one learned, where by the old code it would be six. The four nodes took 27 s of CPU in all.

| 2 million routes, decoded and learned; single runs | CPU | bytes for each |
| --- | --- | --- |
| as before, on a calmer machine | 20.2 s | 733 |
| routes share their members | 20.2 s | 492 |
| and the old pieces are not copied first | 25.3 s | 492 |
| and steps grow fourfold, up to a million | 18.2 s | 492 |

**None of that shows a gain in CPU**, and the runs differ by more than any change. The final steps end at 786,000, and were not timed. Half is still the collector. Sending the routes in key order would let each step touch a small part of the map.

## A scan of ten keys

A scan with a limit already sealed only the ranges that it read, if its client knew their routes. One that had just started knew too few, and sealed the whole span. It now asks for them.
A scan over HTTP, gRPC or etcd's API may be paged, so its timestamp must hold for the whole span. It seals the idle ranges by their floors.

| ten keys at the start of | 20,000 ranges, on four cores | 80,000 |
| --- | --- | --- |
| before, with no keys at all | 2.6 s | 7 s |
| `seam scan`, with its start | 40 to 50 ms | 40 to 60 ms |
| over HTTP | 33 to 52 ms | 150 to 180 ms |

A range counts as idle after 5 s with no write or split, and a scan just after the 20,000 splits took 1.3 s. A scan that must cross thousands of empty ranges to find its keys still reads each.

## Larger ranges

| option | verdict |
| --- | --- |
| Merge cold neighbors up to 512 MiB. | Data would move between copysets, and ranges that were split by hand would merge. |
| Raise the default of `range.max-bytes`. | A cluster of a few gigabytes would have too few ranges to spread. |
| Go by the store's bytes. | A new store would split every large range that it came to lead. |
| **Go by the number of ranges.** | Chosen. The limit doubles at 512, 1,024 and 2,048 ranges. Every node knows that from its directory, and small clusters stay as they were. |

It does not ask whether a range is cold, since a journal's range is busy until it splits and cold ever after. Load splits the others as before. Request IDs keep their limits, or one key would be refused before it spilled.
A range splits in the middle, so by estimate the mean is 300 MB, and a terabyte is about 4,700 ranges. The small ranges that a cluster already has stay small.

## Refilling a node

Three nodes and the caller shared four cores. One was wiped beside 700 requests a second.

| data; ranges | `snapshot.rate` | MB/s | most staged | write p99 in ms: calm, refilling |
| --- | --- | --- | --- | --- |
| 0.55 GB; 13 | 128 MiB | 173 | 111 MiB | 5.1, 27 |
| 1 GB; 8 | 128 MiB | 172 | 485 MiB | 5.3, 17 |
| 1 GB; 21 | 256 MiB | 201 | 153 MiB | 5.9, 36 |
| 1 GB; 2, of nearly 512 MiB | 128 MiB | 102 | 866 MiB | 5.3, 7.0 |

So the largest snapshots stay within their budget of 1 GiB. **The target of 250 MB/s is missed**, and nothing was changed for it: the 65 MB/s of 0ef29376 was measured at 5 GB, before values had files of their own.
The third run used three of the four cores. The last seems to have had one sender, at its rate.

A megabyte costs the sender 2 ms and the receiver 4, and a transfer does those in turn. The next steps are to ask for a chunk while the last is being staged, and to let a receiver take more than four large snapshots at once.

A chunk now travels while the last is staged, and `snapshot.rate` is 256 MiB. In simulated time the first halves a transfer whose link and disk are equally slow.
On four crowded cores that three nodes and their caller shared, at 2,000 requests a second, `bench/refill.sh` gave these:

| | bytes sent | MB/s | write p99: calm, refilling |
| --- | --- | --- | --- |
| before | 0.67 GB | 132 | 2.7, 21 ms |
| after | 0.67 GB | 153 | 7.6, 33 ms |
| after | 1.5 GB | 220 | 5.2, 21 ms |

**So 250 MB/s within the job's limits is still not shown**, nor any gain from more peers. The runs on a quiet machine were lost, since the script asked for an hour's journal and was still loading that when its time ran out.
Each byte is still copied into fresh memory on both ends, and a receiver rebuilds every table.

## 200,000 ranges

Three nodes shared four cores, on a machine whose load was 40 to 200. Splitting made 1,250 ranges a second at first, and stalled near 185,000. These broke, in this order:

| what | why | now |
| --- | --- | --- |
| A node that was 13 ms slow became 540 ms slow, and the nodes took turns at that. | It handed over 40,000 idle leaders within 0.2 s. | Idle ranges do so over the store's *rush*, which is 100 µs for each replica beyond 10,000. |
| A scan of ten keys took 24 to 34 s, failed, and kept every core busy. | Elections left over 128 gaps among the idle ranges, so it visited them all. The ranges were also empty. | Beyond 20,000 ranges it goes only by floors, and asks again about those that were amid an election. |
| A store took 58 s to open, with 58% in the collector. | The heap's limit rose only once the node ran. | It rises before the replicas load. Opening takes 24 to 42 s. |
| After all rebooted, none was ready in 7 minutes. | Elections take more than the 9 KiB that a replica was allowed. Collections made heartbeats late, and each silence queued a visit to every replica. | It is allowed 16 KiB. |
| A write then waited a minute. | Its range's timer was behind 200,000 that were overdue. | A range that a caller asks for campaigns at once, and the others draw a new turn if theirs comes late. So they do after a failure. |
| 48,000 transfers timed out on one node, and ended in elections. | The leaders were balanced while the stores were still behind. | A store hands over 200 idle leaders a second, unless it must. |

| after all three reboot; each row adds to the last | the first 15 s of writes: p50, longest | ready |
| --- | --- | --- |
| before | 54 s; 43% failed at 60 s | not by 2.5 minutes, when it was stopped |
| wanted ranges campaign first | 25 s, 57 s | not in 7 minutes |
| the heap's limit | 61% failed, under the heaviest load | 929 ranges were left at 2.5 minutes |
| late turns are drawn again | 7.6 s, 50 s | not in 5 minutes |
| **idle transfers are bounded** | **8.2 s, 23 s** | **117 s** |

These are single runs, and the machine's load differed between them. Some also had a full backup to begin. In the last, a killed node then held a write up for 1.0 s at most, and an idle node took 3% of a core.
A scan of ten keys took 0.24 s, and once 6.4 s beside writes to idle ranges. The kill was not run before the changes, and the return of one node not at all.

The bound on transfers has no test of its own. The simulator passed 60 seeds with a rush of 1.5 s, by `Config.FeignedReplicas`, but no band of seeds sets that.

## The consistency check

Its rate rose to cover any store each hour, which is 300 MB/s at a terabyte. The checks that a store begins now read 16 MiB a second on all their voters together, and so each store reads about that.
With that cap alone every range would be overdue, and whichever woke first would be checked, so that some would wait for days. So the interval grows with the store, to 21 hours at a terabyte.
This was worked out and has a test of its arithmetic. It was not run on a store that is large enough to meet it, which is 48 GB.

## Beyond 24 nodes

A rehearsal for the fleet had 27 nodes and 31,000 ranges on one crowded machine. Each figure is from a few single runs.

**A scan of ten keys took 1.3 to 1.6 s again.** Beyond 24 stores a relay seals a wide span for its callers. It cut the span into its ranges first, and floors are only tried on a single span, so it visited them all.
It now asks the stores first, and cuts what is left. The scan takes 37 to 71 ms, and a count of everything 0.8 to 1.3 s, where it took 2.5 to 5.3.

An attempt failed if any idle range was written between the stores' two answers. With 8,000 busy ranges those are about 2 s apart, and archival writes to two idle ranges a second, so by estimate one attempt in fifty would succeed.
In a vast span, or after a failure, the stores are now asked while the fences hold. A range that has stirred is fenced too, and they are asked again. That also replaces the repeated questions about ranges amid an election.

| four scanners beside 4,000 requests a second and archival | scan: median, 90% | write p99 | the machine's load |
| --- | --- | --- | --- |
| an attempt fails | 0.37, 1.16 s | 12 ms | 47 |
| it is mended | 0.73, 0.75 s | 39 ms | 60 |
| the same | 0.74, 0.77 s | 78 ms | 75 |

**So at that size it is no gain.** Fences last longer by a round of questions, and the ranges then rest for their full second. It is kept for the size at which the old way would not finish.

`seam check` made four exchanges for each range, each with a stream of its own. Small ranges with the same members now share them. For 30,600 ranges it took 4.3 s and 19 s of CPU, and takes 1.1 to 1.5 s and 3 to 4.

## Three fixes checked, and a split behind a move

A run with 517,000 ranges led to three quick fixes. Tests were written afterwards, and found a fault in two.

| fix | what its test found | now |
| --- | --- | --- |
| A slow store with over 1,000 replicas keeps its idle leaders. | *Idle* meant a load of 0, which is rounded down, so a range with under one request a second could stay for good. A slow store can also leave the cluster calm, and the next look was then up to 8 s away, or 50 s with 100,000 replicas. | Idle means no request for 10 s and the rush. A slow store looks each second, or each 50 µs for each replica. Draining, leaving, stopping and failover were sound. |
| Readiness passes the directory's gaps once. | Nothing, in all 729 layouts of six parts. | |
| The ledger lists only its own ranges, and a relay cuts by fresh routes. | A split among the keys before the ledger's took a range's ID off the list, which counted as a merge. | The first range counts under a fixed ID. A relay lists a span's first routes once, and not again at the 16th. |

The ledger's `ranges` and `merges` now leave out the rest of the cluster. The figures in the guides were taken before that.

In the same run a split by hand waited 140 s for a learner whose snapshot was queued, which does not count as a stall. In the simulator, with a receiver whose work hangs, three such splits took 59 to 60 s.
A learner that repairs nothing is now dropped 4 s after it was added, if a caller waits for a split, and they take 3.6 to 4.1 s.
The price is the part of its snapshot that was sent, and that ranges which are split by hand under load leave their first stores later. Neither this nor the slow store's looks have been run on real nodes.

## The final design, measured

### Routes as one object

A route was five objects and more, each reached by a pointer, and the table's map and tree led to it twice more. The collector waits for memory at each. On 300 servers every node pays that in every collection.
`Table.Pack` now makes a decoded route one object, with its bounds inside. The table keeps its history in one list, and finds a route there by a map that has no pointers.

| 2 million routes, on four cores of a busy machine | CPU to learn them | for one collection | bytes for each |
| --- | --- | --- | --- |
| before | 21.4 s | 2.4 s | 494 |
| after | 17.0; and with a cheaper search of the list 15.7, 14.8, 15.5 | 0.8, 0.7, 0.8, 0.7 | 473 |
| 200,000 routes, after | 1.3 | 0.06 | 461 |

That meets the target of 20 s. The two changes were not timed apart. A fifth of what is left is asking the tree whether each route is news, in no order.

### Many ranges

[The guide](../../docs/sizing.md#many-ranges) has the runs of `bench/ranges.sh`. Those on 12 cores shared the quiet machine with another benchmark on other cores.

| | target | measured |
| --- | --- | --- |
| 80,000 ranges on 12 cores: a pin; ready after a reboot | 1 s; 10 s | 0.06 s; 9.2 s |
| on 3 cores; and after all reboot | 2 s; 30 s; 60 s | 0.10 s; 18 s; 32 s |
| what a following backup and a feed add to an idle node there | 0.05 cores | 0.012 and 0.034; on 12 cores 0.032 and 0.042, and 0.047 for a feed of 8,000 |
| a scan of ten keys, among 8,000 and 80,000 | 50 ms among 20,000 | 50 and 52 ms with the program's start; over HTTP 43 and 100 |
| an idle node's reads, with checks always due | 20 MB/s | 11 at 0.1 GB; 18 to 19 at 1.1 GB |

Seven of the 9.2 s are the store's rush, which does not shrink with more cores. The scan was not run at 20,000, and over HTTP it would be a little above 50 ms there: it asks each store about all of its idle ranges.

A ninth of a rebooted node's CPU went into checking, by reflection, the entry that records its new incarnation. That entry is now known by its size. On four shared cores a reboot took 12.9 s before and 10.3 after, in single runs whose leaders were spread differently. The rest of the profile is flat.

With 200,000 ranges on four shared cores, all were ready 85 s after a reboot, where they took 117 on a busier machine, and one alone after 55. A node then had 4 GB resident, with `node.memory=2GiB`.

Measured just after the splits, an idle node took 25% of a core, and 44% beside a feed. Its leaders were probably still being spread, which takes minutes at 200 a second. So the script reboots all nodes first.

### Refills

Nothing was changed. The earlier runs were short of cores, and their senders rested.

| on the quiet machine, by `bench/refill.sh` | bytes | MB/s | the seconds' write p99, median and worst: calm | refilling |
| --- | --- | --- | --- | --- |
| nodes of 4 cores, at 100,000 ops/s | 1.85 GB | 299 | 4.1, 11.1 ms | 6.7, 9.5 |
| nodes of 8 cores, at 300,000 | 1.99 GB | 306 | 6.0, 7.7 | 7.5, 8.7 |

That meets 250 MB/s. It was not run at the full 550,000, nor with more data. **No gain from more peers is shown.** With `snapshot.rate=8MiB` on shared cores, three nodes refilled at 16 MB/s and nine at 11.
Only leaders send, and in a second run of the nine two nodes led most of the dead one's ranges, since a store has few fellows. To use them all, a follower would have to send a snapshot, or the leaders be spread first.

### Memory and time to start

`BenchmarkStart` with 1.8 GB opened in 0.066 s for each GB, against a target of 0.14. Filters and indexes took 8.0 MB for each GB with an ample cache, and 2.0 with a cache of 5 MB.
So they are bounded by `node.memory`, as the target allows, and are **not a fifth** where there is room. The indexes alone are not bounded, at 0.5 MB for each GB. Lookups were not timed with the small cache.

The figures for backups were not renewed. The run beside a backup was void, since its folder had not been made, and there was no time for another.
