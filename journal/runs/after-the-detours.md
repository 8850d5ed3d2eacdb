# The main job, once the detours were gone

These runs are of the commit "peers: let no lone pause stretch the timeouts", on a machine of 32 cores with one disk. A write waited for two syncs. No request failed, and no answer was wrong.
Latencies are in ms. "Waited" is the seconds that the processors waited for the host.

## Sixty million accounts

    bench/job.sh full --duration 360s --timeline 20s -- --settle 20s

There was one run. The guest counted 42 s of waiting during the load, which took 514 s, and 20 s during the traffic. The first node was paused at 63 s, and the second restarted at 253 s. That one was ready 28 s after its start.

| | p50 | p99 | p99.9 | longest |
| --- | --- | --- | --- | --- |
| writes | 14.6 | 393 | 4,776 | 7,242 |
| current reads | 2.8 | 107 | 643 | 4,751 |
| follower reads | 1.4 | 65 | 315 | 2,249 |

An op took 34.4 µs on the nodes, and 10.1 on the driver. There were 1,774 merges, and 118 replicas were subsumed. A node had 7.2 GiB of memory and 23.8 GiB of files at most.

| seconds | | write p99 of the median second, in each 20 s | of the worst | MB/s | wait for a sync, at the end of each 20 s |
| --- | --- | --- | --- | --- | --- |
| to 62 | | 17, 13, 18 | 264 | 309 to 439 | 1.2 to 17 |
| to 84 | a pause | 51 | 414 | 421 | 10 to 12 |
| to 248 | | 38, 35, 27, 50, 27, 53, 22, 36 | 360 | 404 to 533 | 1.9 to 25 |
| to 311 | a restart | 37, 112, 83 | 601 | 431 to 584 | 2.7 to 27 |
| to 352 | | 60, 110 | 472 | 513 to 627 | 6.5 to 27 |
| to 360 | | not kept | **6,083** | | |

**The restart no longer ends in an overload.** Its worst second was 601 ms, where [the earlier run](final-figures.md) had 10,002 and failed 37,983 requests.

**The calm stretches are worse than in that run**, whose median second was 9 to 20 ms with one sync for a write. Here all three nodes' syncs were slow together, with no fault, so the p99 is lost on the shared disk.

**The last seconds are not explained**, and they set the p99.9. The nodes had up to 71 GiB of files where 78 had been free, so the disk may have been filling. Their logs were not kept.

## Six million accounts, in turns with 0ef29376

    bench/job.sh full --accounts 6000000 --keep --port 31000 --duration 32s --faults restart --fault-every 30s --fault-for 5s

Each build had its own ledger, its own driver and its own default for `log.max-entries`. The rows are in the order of the runs.

| build | waited | write p50, p99, p99.9, longest | p99 of the median second, of the worst | current, follower read p99 | µs an op | ready after, s | subsumed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0ef29376 | 11.2 | 7.6, 51.6, 156, 388 | 19.2, 205 | 34.5, 25.8 | 29.8 | 8.7 | 65 |
| now | 2.8 | 6.4, 43.2, 135, 313 | 17.3, 186 | 16.0, 8.5 | 29.1 | 8.7 | 54 |
| 0ef29376 | 5.6 | 6.3, 75.7, 163, 560 | 17.9, 219 | 29.8, 19.0 | 29.6 | 9.9 | 73 |
| now | 1.2 | 5.9, 31.3, 93, 369 | 17.4, 152 | 17.1, 11.1 | 29.8 | 8.7 | 67 |
| 0ef29376 | 2.3 | 5.5, 24.4, 94, 310 | 12.6, 157 | 14.2, 11.6 | 28.9 | 6.3 | 54 |
| now | 1.2 | 5.8, 34.1, 92, 342 | 18.4, 149 | 14.8, 10.8 | 29.9 | 9.5 | 60 |

**These show no gain in the write p99.** The median is 34 against 52, but that lies within the old build's range, and the old build waited longer for the host. At this size, on a quiet host and with long logs, it did not collapse either.
