# The feed of changes

In a trial as a payments team, a poller that stayed 100 ms behind silently missed 13 of 55,534 postings. The targets for a feed: a delay of 100 ms at p99 for one span, and 1 s over 8,000 ranges
at 150,000 writes a second; the main job within its limits at 60% of its rate, beside a feed of everything; and no cost for ranges that nobody watches.

Only the chosen design was built. The others were argued, and have no numbers.

## Pull, and not push

| option | verdict |
| --- | --- |
| A watched replica copies what it applies into a buffer, and pushes that | It is the quickest, and the cheapest for each change. But it is a second path beside history, which catching up needs anyway. The two must be joined exactly at every split, merge, snapshot and election, and a slow reader needs a rule of its own. |
| A floor on writes for each store, so that idle ranges resolve with no entry | It changes what a vote promises. It was [built later](idle-ranges.md). |
| **Read history in rounds, as a following backup does** | Chosen. The ranges gained only the lookup of previous values. |

The Go client makes the reads itself. So no node sorts or holds its changes, and the client's retries are its failover. A node's own client does the same for gRPC and etcd.
The HTTP gateway cannot stream within a process, so HTTP has no feed.

Reads go to leaders. A follower applies up to 100 ms late, and must ask its leader to close a timestamp.

One checkpoint for the whole span replaced the design's cursor for each part. Parts that ran ahead would only hold changes which nobody may have yet.
The price is that one range with no majority holds the feed back until the others' history may be gone. That ends in an error, and not in a gap.

## Order in bounded memory

History comes by key, and a feed goes by time. A reader that is an hour behind cannot know how long a period will fit, and one span delete can put a million changes at one timestamp.
Spilling to disk, or failing and halving the period, were the options. Instead a round that runs out of room sorts what it has, keeps the earlier half, and lowers its end for all further reads. So every round makes progress, in any room.

Two faults were found by reading, before any test. A gRPC reader that took nothing left a response of up to 3 MiB uncounted for each feed.
And on a small node the allowance for 512 reads of 64 KiB would have used all the spare memory, and left a round 32 KiB for its changes.

The first test of slow readers failed once in ten runs. It waited for its newest feed to be refused, and counted as open the older ones that the node had ended instead. It now counts those that go on, against the same bound.
Its message also showed that the largest value is 1.5 MiB, and not 1. A response could thus pass the 4 MiB that gRPC's clients take, and they could never have got beyond it.

## The interval

A round costs each range a read, and an idle one also an entry. The interval therefore grows with the root of the number of ranges, and a round spreads its reads over most of it. The delay is then between one and two intervals.
Rounds end at multiples of 33 ms, so any number of feeds of an idle range share one entry.

## Measurements

`seam bench ledger --feed` checks a feed of all its keys against the acknowledged writes, and also follows the house account alone. A delay counts from the change's timestamp.

`bench/job.sh large --rates 330000` ran with and without `-- --feed`, in turn on a 32-core machine: 8,000 ranges, archival and a paused node, for 15 s. The last row has the full rate, which is 150,000 writes a second, and no pause.

| feed | CPU and garbage for an op | write p50, p99 | feed of all: p50, p99 | feed of one key | cores waited for the host |
| --- | --: | --: | --: | --: | --: |
| no | 30.8 µs, 934 B | 14.8, 259 ms | | | 296 s |
| yes | 36.6 µs, 1,366 B | 17.0, 174 ms | 691, 1,234 ms | 36, 219 ms | 233 s |
| no | 32.6 µs, 868 B | 8.8, 107 ms | | | 186 s |
| yes | 36.7 µs, 1,403 B | 16.9, 135 ms | 692, 1,501 ms | 35, 165 ms | 218 s |
| no | 34.0 µs, 840 B | 5.5, 111 ms | | | 148 s |
| yes | 42.0 µs, 1,453 B | 6.7, 79 ms | 500, 1,020 ms | 26, 143 ms | 234 s, with the next |
| yes, at 550,000 | 28.9 µs, 915 B | 11.1, 76 ms | 639, 1,298 ms | 31, 87 ms | |

The feed kept up in every run, and had every acknowledged write. It cost 13 to 24% more CPU. **The feed of all missed its 1 s**, and that of one key missed its 100 ms in three runs of four.
The host starved the machine, and the main job missed its own limit tenfold even with no feed. So these runs do not show what a quiet machine would do, nor whether the job holds its limits beside a feed.

The next are single runs, with three nodes and the driver on four cores of a busy machine. Most ranges were idle in most rounds, which is the worst case.

| ranges, ops/s | CPU for an op, without and with | write p99 | feed of all: p50, p99 | feed of one key |
| --- | --: | --: | --: | --: |
| 2,000; 20,000 | 93, 123 µs | 6.7, 22 ms | 202, 281 ms | 19, 45 ms |
| 1,000; 15,000, with a node paused, 51 merges and 26 subsumed replicas | 132 µs with | 14 ms with | 152, 217 ms | 17, 35 ms |
| 8,000; 15,000, where the feed used up the cores | 156, 181 µs | 20, 132 ms | 368, 736 ms | 34, 190 ms |

By the first row, a range costs the three nodes about 50 µs for each round. The profile has no peak: about a third is the read, and the rest is the entry, the messages and their garbage.

On the same cores, `seam watch` caught up with a million puts and one span delete of them all in 8.7 s, which is 230,000 changes a second. It peaked at 340 MB.
A first try took 54 s, and was blamed on the rounds. It had `awk` as its reader, and did not recur without that.

At 5,000 transfers a second on ten ranges, `seam watch --json` of everything raised their p99 from 20 and 11 ms to 26 and 34 ms. It shared their cores. A feed's reads wait for locks, but claim no keys (R33).

### A try for half a second

With 8,000 ranges the interval is 295 ms, and a round spreads its reads over 230 more. So no p99 under 525 ms is possible. I also guessed that 384 reads at a time, each waiting for an entry, made a round overrun.
The trial had an interval of 230 ms, a spread of 147, 2,048 reads at a time, and a sort that follows no pointers. These ran in turn on a quiet 32-core machine, at 550,000 ops/s for 9 s with no fault.

| | feed of all: p50, p99 | feed of one key: p99 | write p99 | CPU for an op |
| --- | --: | --: | --: | --: |
| before | 447, 692 ms | 50 ms | 34 ms | 32.8 µs |
| the trial | 344, 595 | 109 | 45 | 33.7 |
| before | 445, 677 | 45 | 25 | 32.8 |
| the trial | 380, 693 | 111 | 84 | 33.4 |

**The guess was wrong, and the target is missed.** The reads came in bursts that slowed the writes, and the end of a round came no sooner. The trial was taken back, except for the sort, which was not timed alone.
It is in "client: keep a wide feed's round within half a second". What stands in the way is a read and often an entry for each busy range in each round, about 50 µs.
A store would have to give the changes of all its busy ranges in one answer, under its floor.

### Where a round's time goes

A trace of the rounds at 550,000 ops/s on 8,000 ranges, with a write p99 of 26 ms, had these. The feed's delay was 429 ms at the median and **586 at p99**, and that of one key 47.

| | ms |
| --- | --: |
| the interval | 294 |
| asking the stores for idle ranges, of which there are almost none | 6 |
| the rest of the time over which the reads are spread | 223 |
| the last read's answer | 30 |
| sorting and handing over 54,000 to 66,000 changes | 25 |

So the delay is the schedule's, and the rounds did not overrun. An interval of 229 ms should then give 460. Its one run gave **791**, with a write p99 of 42 ms on a host that was busier, and the same CPU for an op.
With 384 reads under way, a round overruns once they take over 8 ms each. "client: shorten a wide feed's rounds by a fifth" is undone by "client: take the shorter rounds of a feed back".

**The target of 0.5 s is still missed.** The next thing to try costs no more reads. Cut the span in four parts whose rounds begin in turn, and give out what is below their least checkpoint.
The reads would then be spread over the whole interval, and a change would wait for only a quarter of them, which comes to about 420 ms. It needs a merge of four cursors, within one bound on memory.

## What the storms found

Neither the simulator nor the scenario `feed` has found a wrong change. One mutant survived, and was no fault: it let in a change at the key where a round ends, which has always been read already.

A second reader added the scenario `feed-copy`. Four copies equalled a scan at 6,076 checkpoints, through 980 merges and 371 subsumed replicas. A variant with clocks off by up to a year, and 25 s of history, passed 8,105.
The scenario fails a build whose feeds ignore locks. The faults that this reader found were [about memory](../bugs/bug-stalled-watchers-starved-others.md).
