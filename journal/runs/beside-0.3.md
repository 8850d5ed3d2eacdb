# This release beside 0.3, and a node that is lost or restarted

"Now" is the commit "txn: a payroll that runs apart keeps its turns only while it asks", and 0.3 is 0ef29376. The machine had 32 cores and one disk. **No request failed and no answer was wrong in any run, and the replicas agreed after each run of the ledger.** No run is left out.
Latencies are in ms. "Host's wait" is the seconds that the processors waited for the host, over a whole turn with its load and checks. So it is not known how much of it fell in the traffic.

## Six million accounts, in turns

    bench/job.sh full --accounts 6000000 --keep --port 31000 --duration 32s --faults restart --fault-every 30s --fault-for 5s --timeline 5s

Each build had its own ledger, which its first run loaded. The rows are in the order of the runs.

| build | host's wait | write p50, p99, p99.9, longest | p99 of the median second, of the worst | current, follower read p99 | µs an op: nodes, driver | ready after, s | a node's files, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3 | 63 | 8.5, 53.7, 79, 120 | 25.2, 88 | 29.6, 23.4 | 29.0, 10.0 | 16.0 | 3,991 |
| now | 65 | 5.3, 32.5, 72, 166 | 15.8, 94 | 16.1, 10.1 | 27.4, 8.3 | 4.8 | 4,175 |
| 0.3 | 7.7 | 7.8, 48.6, 139, 376 | 25.9, 179 | 22.4, 15.0 | 30.3, 10.0 | 22.9 | 4,777 |
| now | 6.3 | 4.4, 25.1, 104, 403 | 10.2, 176 | 12.4, 7.5 | 29.2, 8.5 | 4.9 | 5,346 |
| 0.3 | 62 | 12.2, 100, 300, 752 | 46.8, 493 | 55.3, 29.8 | 29.9, 9.7 | 16.3 | 6,333 |
| now | 2.8 | 4.2, **66.5**, 178, 903 | 9.9, 346 | **48.5, 38.5** | 27.6, 8.1 | **13.8** | 7,505 |

The first two pairs had like waits. In them the median write fell by 37 and 44%, and the write p99 by 39 and 48%. The third pair's waits favour this release, so it compares nothing.
**The ranges of the p99 overlap**, since this release's quietest run was its worst. There the restarted node took 13.8 s, and at 31 s it still led nothing, with rounds of 91 ms and waits for a sync of 22. The run ended before it had caught up.
An op costs 4 to 8% less in each pair. **The longest write is longer in each pair, and a node's files are 5 to 19% larger.**

In this release's second and third runs, the worst second came in the first five, before the restart. All three nodes had just been started on the kept ledger, and the second led nothing yet and had rounds of 22 and 25 ms. So those runs hold two catch-ups, and it was not measured which sets the p99.

## Transfers, in the same turns

    SECONDS_EACH=4 bench/transfers.sh seam 0,50000 --ranges 24 --settle 2s --warm-up 1s --concurrency 16384

Both builds had their default settings, and a new cluster for each rate.

| build | host's wait | the peak, a second | its p99, longest | its µs for each | p50, p99, longest at 50,000 | its µs for each |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3 | 63 | 72,637 | 308, 325 | 82 | 39, 107, 129 | 97 |
| now | 65 | 114,008 | 327, 854 | 84 | 17, 44, 96 | 143 |
| 0.3 | 7.7 | 77,820 | 382, 407 | 74 | 29, 106, 128 | 95 |
| now | 6.3 | 124,860 | 292, 686 | 76 | 15, 45, 111 | 145 |
| 0.3 | 62 | 77,240 | 346, 389 | 76 | 29, 87, 103 | 94 |
| now | 2.8 | 129,628 | 266, 617 | 73 | 14, 41, 72 | 139 |

By the medians the peak is 1.6 times as high, and the p99 at 50,000 is 44 against 106. Both miss their targets, of 150,000 and 25. **The price is half as much CPU again at 50,000, and a longest transfer at the peak that is 1.6 to 2.6 times as long.**

## A node is killed or frozen at 60% of the rate

    bench/job.sh large --accounts 6000000 --rates 330000 --faults kill --duration 14s --timeline 5s --out DIR

Only this release ran, on a new ledger each time. The node is lost at 5 s, and started or woken at 8 s. A kill and the freeze after it share one figure for the host's wait.

| fault | host's wait | the longest write | write p99 | that of each second, with the loss in bold | current read p99 | ready after, s |
| --- | --- | --- | --- | --- | --- | --- |
| kill | 1.0 | 229 | 22.3 | 60 5 6 7 13 **179** 5 5 6 7 6 13 10 8 | 6.7 | 5.6 |
| freeze | 1.0 | 852 | 444 | 11 5 6 6 7 **784** 6 7 10 9 7 7 7 6 | 361 | |
| kill | 17 | 241 | 20.9 | 23 6 5 6 8 **175** 7 6 7 6 7 11 15 12 | 9.3 | 8.1 |
| freeze | 17 | 889 | 455 | 28 6 7 10 8 **801** 6 6 10 7 6 8 8 7 | 370 | |
| kill | 2.4 | 213 | 13.9 | 16 5 7 6 9 **138** 5 5 6 6 13 14 6 13 | 7.5 | 6.7 |
| freeze | 2.4 | 852 | 435 | 13 5 6 12 5 **766** 6 6 10 6 6 8 6 7 | 359 | |

The longest writes are within their targets, of 500 and 1,000, and the p99 is back in the next second. **After a kill it passes 10 again, at 13 to 15, while the node starts.** These runs end about when that node is ready, so they do not show its catching up.
After a freeze the worst second is 10, rounded, which does not tell whether the limit held.

The harness's own "worst second" also counts those before the loss. It was the first second in each run: 59.8, 11.0, 22.8, 28.4, 15.7 and 13.1. Why that second is slow was not looked into.

## A restart at the full rate

    bench/job.sh full --accounts 6000000 --duration 72s --faults restart --fault-every 51s --fault-for 5s --timeline 5s

Only this release ran, on a new ledger each time, in turns with the runs above. The first node is drained at 17 s, and stays away for 5 s.

| host's wait | write p50, p99, p99.9, longest | p99 of the median second, of the worst | current, follower read p99 | µs an op | ready after, s | the worst second from 15 to 40 s | leads 2,500 ranges again by, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | 3.6, 10.8, 38, 94 | 7.8, 51 | 6.4, 4.7 | 28.4 | 11.3 | 51 | 45 |
| 11 | 3.7, 12.9, 26, 72 | 8.3, 38 | 6.1, 4.6 | 27.7 | 3.8 | 38 | 45 |
| 11 | 3.6, 13.0, 69, 126 | 8.6, 106 | 6.2, 4.7 | 28.0 | 8.3 | 21 | 41 |

**The node recovered in all three**, and had its share of the leaders within 28 s of its drain. From then on, the median second of each 5 s had a write p99 of 7 to 14, against 6 to 12 before the drain. The p99s of writes and of current reads still miss their limits, of 10 and 5.

In the third run, each 5 s from 46 s to the end had a second with a p99 of 36 to 106. The leaders were even by then, and the timeline shows no slow syncs or rounds. **That is not explained.**

These runs are much better than those of 32 s above. They are longer, began on a new ledger with no nodes just restarted, and had another machine of the same kind. Which of those matters was not measured, and 0.3 was not run this way.
