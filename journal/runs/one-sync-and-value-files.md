# The main job, with one sync and value files

The machine had 32 cores and one disk, with 79 GiB free. No answer was wrong. **Six minutes at full size filled the disk, and 5.5% of the requests failed.** [The last such run](after-the-detours.md) failed none.
Latencies are in ms. "Waited" is the seconds that the processors waited for the host. The first run is of the commit "controller: a contradicted leader need not step down", and the others are of "journal: an attack on log format 7 and on value files".

## Sixty million accounts

    bench/job.sh full --keep --port 20000 --duration 360s --timeline 10s -- --settle 20s
    bench/job.sh full --duration 104s --faults restart --fault-every 120s --timeline 10s -- --settle 20s

Another run had loaded the first one's ledger, in 282 s, and its nodes were killed 4 s into its traffic. The first node was then paused at 63 s, and the second restarted at 253 s.
The short run was added afterwards, to see a restart on a disk with room. It loaded its own ledger, in 359 s. The driver checked every key, but a time limit cut off `seam check`, so the harness calls it void and **its replicas were not compared**.

| | 360 s | 104 s |
| --- | --- | --- |
| waited, in all and during the traffic | 30, 28 | 22, 7 |
| ops/s | 517,624 | 549,831 |
| failed requests | **10,813,090** of 198 million | 0 |
| write p50, p99, p99.9, longest | 7.4, 13,484, 14,369, 14,852 | 5.9, 55.5, 144, 562 |
| write p99 of the median second, of the worst | 21.2, 14,729 | 20.5, 249 |
| seconds with a write p99 within 10 | 73 of 363 | 22 of 104 |
| current read p50, p99 | 3.2, 10,002 | 2.8, 27.6 |
| follower read p99 | 10,002 | 18.1 |
| µs an op, on the nodes and on the driver | 36.5, 11.5 | 35.1, 10.0 |
| MB/s to the disk, in each 10 s | not kept | 334 to 493 |
| a node's files and memory, GiB | 25.5, 7.5 | 17.3, 7.0 |
| ready after, s | 26.5 | 8.9 |
| merges, subsumed replicas | 1,754, 155 | 499, 51 |
| the least free space, GiB | **0.5** | 20.0 |

In the long run the disk had these GiB free, at each 30 s: 23.8, 20.9, 18.7, 15.0, 13.5, 11.4, 8.6, 6.8, 4.4, 3.2, 1.9, 1.2 and 1.6.

**The full disk is the likely cause of the failures, but that is not shown.** The restart came with about 4 GiB free. The script that summed up the run printed a whole histogram, which crowded out the timeline, the errors' texts and the nodes' warnings. So it is not known when requests failed, or why.
The restart with room failed nothing, but it came after 40 s of traffic, and not 253. A node's files are also larger than in the last run, at 25.5 GiB against 23.8. That run's ledger was not reopened, so the two are not quite alike.

In the short run, the write p99 of the median second was 8 to 12 before the restart, and 22 to 31 after it. Level 0 grew from 3 sublevels to as many as 18, and the wait for a sync from 0.6 ms to 2.2. The nodes used 7 of their 8 cores by the end.
The nodes warned five times that "some ranges are unavailable". The times were not kept, so those may be from the load.

Next, run the six minutes on a larger disk, and keep the timeline.

## Six million accounts, in turns with 0ef29376

    bench/job.sh full --accounts 6000000 --keep --port 31000 --duration 32s --faults restart --fault-every 30s --fault-for 5s

Each build had its own ledger, which its first run loaded. The rows are in the order of the runs. A wait also covers that turn's transfers, below.

| build | waited | write p50, p99, p99.9, longest | p99 of the median second, of the worst | current, follower read p99 | failed | µs an op | ready after, s | a node's files, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0ef29376 | 7.9 | 6.0, 29.8, 69, 106 | 15.9, 71 | 17.7, 13.0 | 0 | 28.3 | 15.9 | 4,280 |
| now | 4.7 | 4.2, 38.2, 79, 123 | 9.0, 89 | 19.5, 26.2 | 0 | 28.3 | 5.3 | 4,642 |
| 0ef29376 | **215** | 1,538, 9,830, 10,748, 13,746 | 4,301, 11,919 | 12,362, 10,101 | 29,133 | 32.4 | 22.2 | 4,813 |
| now | 36 | 5.7, 46.0, 112, 341 | 14.5, 165 | 23.1, 14.0 | 0 | 29.8 | 9.0 | 5,681 |
| 0ef29376 | 30 | 8.8, 95.4, 162, 462 | 23.3, 214 | 74.2, 65.6 | 0 | 30.0 | 16.4 | 6,492 |
| now | 19 | 4.8, 32.2, 96, 334 | 13.1, 161 | 18.0, 8.3 | 0 | 29.8 | 4.3 | 7,001 |

The third run waited too long to judge anything. Without it, the median write, the median second and the restart are quicker in every run. **The write p99 shows no gain**, since it lies within the old range, and an op costs the same.

## Transfers, in the same turns

    SECONDS_EACH=5 bench/transfers.sh seam 0,50000 --ranges 24 --settle 3s --warm-up 1s --concurrency 16384

"Spread" is this build after `seam config set txn.spread-from=400`, and ran last in each turn. No transfer failed.

| build | waited | the peak, a second | its p99, longest | its µs for each | p50, p99, longest at 50,000 | its µs for each |
| --- | --- | --- | --- | --- | --- | --- |
| 0ef29376 | 7.9 | 82,952 | 278, 299 | 74 | 36, 91, 108 | 95 |
| now | 4.7 | 79,010 | 276, 304 | 72 | 28, 84, 118 | 97 |
| spread | 4.7 | 113,651 | 291, 840 | 88 | 21, 55, 155 | 160 |
| 0ef29376 | **215** | 61,769 | 380, 405 | 90 | 42, 113, 131 | 94 |
| now | 36 | 72,800 | 291, 319 | 77 | 60, 127, 146 | 100 |
| spread | 36 | 99,019 | 370, 875 | 98 | 19, 68, 110 | 152 |
| 0ef29376 | 30 | 78,591 | 305, 320 | 76 | 34, 90, 116 | 94 |
| now | 19 | 66,442 | 409, 430 | 76 | 35, 80, 91 | 98 |
| spread | 19 | 115,302 | 272, 702 | 83 | 16, 63, 193 | 153 |

With one coordinator, **the peak has not risen, and may have fallen**: 66,000 to 79,000, against 79,000 and 83,000 in the old build's quiet turns. Spreading raises it by 36 to 74%, and lowers the p99 at 50,000.
It also takes over half as much CPU again at that rate, and about doubles the longest transfer at the peak. Twelve nodes were not run.

## Again with 48 million accounts

    bench/job.sh full --accounts 48000000 --keep --port 20000 --duration 360s --timeline 10s -- --settle 20s

This was one run on 08e7f847, meant to leave the disk room. It did not. A run on a kept ledger loads an archival backlog of its own and leaves the earlier one, and the ledger had been loaded for 360 s too. That cost about 12 GiB.
The run with 60 million may have suffered likewise. Load with a short duration next time.

| second | what happened |
| --- | --- |
| 0 to 60 | The median second's write p99 was 9 to 18 ms. Level 0 rose from 3 to 10. |
| 63 to 192, from the pause on | It was 18 to 80 ms, and no request failed. |
| 193 | A node said that its disk was nearly full, and the p99 rose to seconds. |
| 214 | The first requests failed, before the restart at 253. |
| 218 | A node met "no space left on device". |

In all, 34,609,612 requests failed, or 17.5%. No answer was wrong, and `seam check` passed. An op cost 37.5 µs, the disk took 356 to 474 MB/s until it filled, and the nodes ended with 25.0 to 26.0 GiB.
The processors waited 281 s for the host, so the latencies judge nothing. But here the full disk, and not the restart, began the failures. Six minutes with room have still not been measured.
