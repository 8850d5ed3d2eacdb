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

## Transfers, the peak and many clients

    export SEAM=$PWD/bin/bench/seam
    SECONDS_EACH=4 bench/transfers.sh seam 0,50000 --ranges 24 --settle 2s --warm-up 1s --concurrency 16384
    bench/job.sh peak --duration 6s -- --settle 2s --concurrency 6000
    bench/job.sh peak --node-cpus 0/2/4 --driver-cpus 8-31 --accounts 30000 --ranges 81 --duration 4s -- --clients 4 --concurrency 1536

A turn ran these, and the last again with `--clients 64`. The builds took turns, 0.4 first. No request failed, and no answer was wrong.

| | 0.4 | 0.5 |
| --- | --- | --- |
| a turn's wait, s | 0.4, 0.5, 0.3 | 2.3, 0.5, 0.6 |
| **transfers at the peak**, a second | 75,766; 120,945; 124,039 | 146,513; 143,357; 150,946 |
| p50 | 177, 120, 120 | 102, 101, 97 |
| p99 | 585, 354, 306 | 260, 300, 256 |
| p99.9 | 820, 454, 424 | 357, 399, 349 |
| the longest | 1,346; 674; 577 | 461, 549, 476 |
| p99 of a decline | 632, 420, 453 | 338, 342, 384 |
| µs a transfer | 121, 80, 79 | 67, 70, 66 |
| **transfers at 50,000**, paid a second | 49,869; 49,857; 49,954 | 49,818; 49,857; 49,776 |
| p50 | 15.6, 14.7, 15.7 | 13.2, 13.5, 13.4 |
| p99 | 42.3, 42.7, 37.3 | 26.1, 28.5, 30.6 |
| p99.9 | 52, 84, 49 | 38, 43, 44 |
| the longest | 63, 124, 91 | 65, 71, 59 |
| p99 of a decline | 22, 98, 79 | 46, 47, 52 |
| µs a transfer | 142, 144, 146 | 143, 145, 142 |
| **the ledger's peak**, ops/s | 942,795; 960,554; 992,553 | 913,873; 973,695; 956,330 |
| µs an op | 10.7, 10.6, 10.4 | 11.1, 10.7, 10.5 |
| write p99 | 29.5, 26.4, 26.1 | 24.5, 24.4, 25.6 |
| read p99 | 21.5, 19.9, 17.7 | 14.4, 14.5, 15.5 |
| **4 clients**, ops/s | 243,160; 242,382; 257,211 | 236,860; 222,477; 198,664 |
| µs an op | 12.2, 12.2, 11.5 | 12.4, 13.3, 14.8 |
| write p99 | 43.6, 43.1, 43.4 | 38.6, 42.7, 57.5 |
| **64 clients**, ops/s | 134,785; 130,387; 134,347 | 123,830; 115,809; 116,934 |
| µs an op | 21.9, 22.7, 22.0 | 23.9, 25.6, 25.3 |
| write p99 | 65.3, 63.4, 63.0 | 62.6, 64.5, 71.7 |
| 64 clients against 4, by medians | 55% | 53% |

By medians, the peak of transfers rose by 21%, and their p99 at 50,000 fell by a third. The ledger's peak is unchanged.
**On nodes of one core, 0.5 is slower:** by 9% with 4 clients, and by 13% with 64. Each of its runs lies below all those of 0.4. The cause was not traced.

## Higher rates

These are of 0.5 alone, with the first command and `--accounts 3000000 --rates 700000`. No request failed, and no answer was wrong.

| wait, s | ops/s | write p50 | p99 | p99.9 | longest | p99 of the median second | of the worst | read p99 | follower p99 | µs an op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 86 | 699,910 | 11.4 | 223 | 252 | 310 | 34.9 | 265 | 210 | 206 | 22.8 |
| **136** | 697,470 | 16.9 | 190 | 223 | 286 | 39.6 | 241 | 175 | 172 | 22.1 |
| 2.3 | 699,873 | 4.85 | 16.0 | 39.6 | 83.1 | 12.0 | 49.3 | 8.07 | 5.98 | 22.1 |

Three runs with `--rates 620000` gave no figures. They waited 1,446, 1,391 and 1,368 s for a crowded host, and were stopped after 110 s each.

## Mixtures

    bench/mixtures.sh light,documents,queue,spikes,churn,etcd --duration 12s --fault-every 12s

These are of 0.5 alone, and waited 2.5, 0.6 and 0.7 s. No request failed, and no answer was wrong.

| | write p50 | p99 | p99.9 | longest | read p99 |
| --- | --- | --- | --- | --- | --- |
| light | 2.56, 2.64, 2.29 | 8.55, 7.07, 4.78 | 13.9, 12.7, 6.75 | 20, 22, 10 | 1.41, 1.36, 1.09 |
| documents | 3.47, 3.67, 3.56 | 9.13, 10.3, 13.8 | 97.3, 17.2, 23.5 | 367, 41, 79 | 2.67, 2.48, 2.46 |
| queue | 3.74, 3.66, 3.47 | 21.9, 20.3, 16.8 | 46.3, 43.2, 31.2 | 61, 56, 42 | 2.35, 2.67, 2.09 |
| spikes | 3.31, 3.37, 3.19 | 8.16, 10.0, 50.8 | 14.7, 13.8, 84.8 | 21, 32, 90 | 3.00, 3.19, 2.74 |
| churn | 3.53, 3.33, 3.31 | 7.40, 6.48, 7.13 | 12.2, 12.5, 12.2 | 26, 25, 24 | 2.42, 2.14, 2.10 |
| etcd | 3.60, 3.39, 3.45 | 10.3, 10.4, 9.86 | 15.8; 2,562; 14.1 | 3,011; 3,023; 3,009 | 8.07, 6.92, 7.22 |

Through etcd's API the longest write lasts as long as the pause, 3 s. That was not traced.
