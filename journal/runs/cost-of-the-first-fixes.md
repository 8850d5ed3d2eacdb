# What the first fixes after 0.4 cost

a7c05e38 and fe0dce2e took three turns each on a 32-core machine that ran nothing else. Each turn ran these, after `bench/job.sh build`:

    SECONDS_EACH=4 bench/transfers.sh seam 0,50000 --ranges 24 --settle 2s --warm-up 1s --concurrency 16384
    bench/job.sh peak --duration 6s -- --settle 2s --concurrency 6000
    bench/job.sh large --accounts 1000000 --faults none --duration 8s --rates 550000 -- --settle 3s

| | 0.4 | fe0dce2e |
| --- | --- | --- |
| seconds that the processors waited for their host | 15.6, 0.4, 1.2 | 3.9, 1.8, 7.2 |
| the peak of transfers, in thousands a second | 65, 121, 142 | 117, 132, 124 |
| their p50 at 50,000 a second, ms | 19, 16, 13 | 17, 14, 17 |
| their p99 there | 52, 47, 43 | 45, 49, 40 |
| the main job's peak, in thousands of ops/s | 833, 1,005, 1,032 | 934, 1,005, 908 |
| a write's p50 at 550,000 ops/s | 3.9, 3.3, 3.5 | 4.5, 4.2, 4.9 |
| its p99 | 17, 11, 12 | 14, 12, 17 |
| CPU for an op there, µs | 25.8, 23.0, 23.4 | 24.1, 23.2, 25.7 |

No request failed, and no answer was wrong. Only the write's p50 is outside 0.4's range: the second sync costs about 1 ms. The other figures follow the host's waits, so a loss of up to a tenth could hide in them.
