# The figures of 0.5

These are all the runs, on a 32-core virtual machine that ran nothing else. 0.4 is a7c05e38, and 0.5 is 54c9a856. Latencies are in ms.
The wait is how long the processors waited for their host. A run that waited over 100 s judges nothing.

## Six million accounts

    bench/job.sh full --driver-cpus 24-30 --accounts 6000000 --duration 45s --faults restart --fault-every 36s --fault-for 5s -- --settle 4s

The builds took turns, in this order. Every run carried 550,000 ops/s, no request failed, and no answer was wrong.

| build | wait, s | write p50 | p99 | p99.9 | longest | p99 of the median second | of the worst | read p99 | follower p99 | µs an op | bytes allocated | subsumed | memory, MiB | disk, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4 | 1.2 | 3.34 | 10.9 | 59.7 | 175 | 6.66 | 98.0 | 5.54 | 3.85 | 25.2 | 507 | 63 | 6,287 | 4,498 |
| 0.5 | 1.0 | 4.04 | 9.02 | 24.0 | 89.5 | 7.40 | 34.0 | 4.49 | 2.72 | 24.5 | 463 | 55 | 6,276 | 4,580 |
| 0.4 | 1.9 | 3.45 | 9.53 | 23.1 | 95.2 | 6.60 | 36.7 | 4.89 | 3.06 | 25.6 | 509 | 58 | 6,229 | 4,465 |
| 0.5 | 1.4 | 4.05 | 9.34 | 32.8 | 94.6 | 7.35 | 44.0 | 4.69 | 2.76 | 24.4 | 435 | 65 | 6,131 | 4,469 |
| 0.4 | 1.0 | 3.29 | 7.08 | 19.5 | 47.1 | 6.05 | 28.8 | 3.94 | 2.38 | 24.5 | 468 | 59 | 6,271 | 4,425 |
| 0.5 | 1.4 | 4.04 | 9.34 | 27.7 | 70.6 | 7.67 | 43.8 | 4.14 | 2.47 | 24.2 | 437 | 55 | 6,272 | 4,498 |

0.5 held the limits in all three runs, and 0.4 in two. The p99 of 0.5 lies within the range of 0.4, so these runs show no gain in the tail.
Its median write is 0.7 ms slower, which fits [the added sync](cost-of-the-first-fixes.md).
