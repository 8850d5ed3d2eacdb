# What grew with the number of ranges

A terabyte was 27,000 ranges. At 80,000 on three cores, a rebooted node never got ready, and 2 million routes took over 14 minutes to learn.
This entry has what stood in the way besides [the idle ranges' logs](idle-ranges.md), and the two limits that now keep a large node's work down.

Every figure is a single run on a crowded machine, whose load was 30 to 100 on 32 cores. Three nodes shared three cores unless it says otherwise, and their ranges were nearly empty.
Nothing was measured on a quiet machine, nor on 12 cores.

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

**That misses the target of 20 s.** Half of it is the collector, since a route is eight objects and 730 bytes. Routes that were kept encoded would mend that, and take a fifth of the memory.

A status judged each range by itself, which took 0.79 s for 200,000 and 10.7 s for 2 million. It now judges one range for each set of voters and leader, unless those stores tell of trouble.
That takes 0.07 and 0.85 s, so it still grows with the ranges. Running counts in the directory would not, but findings name ranges, and policies go by spans.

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

## The consistency check

Its rate rose to cover any store each hour, which is 300 MB/s at a terabyte. The checks that a store begins now read 16 MiB a second on all their voters together, and so each store reads about that.
With that cap alone every range would be overdue, and whichever woke first would be checked, so that some would wait for days. So the interval grows with the store, to 21 hours at a terabyte.
This was worked out and has a test of its arithmetic. It was not run on a store that is large enough to meet it, which is 48 GB.
