# The last figures of 0.4

These are all the runs, on 32 virtual cores and one disk. No request failed and no answer was wrong. Latencies are in ms.
The wait is how long the processors waited for their host. A run that waited over 100 s judges nothing, and three did.

## Sixty million accounts

    bench/job.sh full --duration 360s --timeline 20s -- --settle 10s

This is one run of 3b27bd7c, with **a wait of 118 s** in 814. The load took 380 s. One node was paused at 63 s, and another restarted at 253 s. Every key was read back, and the replicas agreed.

    ops/s=550024 cpu/op=34.2us driver=9.05us write=5.29/34.0/93.1/301 read=2.69/13.1/63.4/302 follower=1.14/7.88/33.8/289
    seconds=14.0/201 answered=100.000% errors=0 wrong=0 merges=1753 subsumed=126 staged=548948686/0 rss=7353MiB disk=24040MiB restart=19.3s

| up to second | 20 | 40 | 60 | 80 | 101 | 121 | 141 | 161 | 181 | 201 | 221 | 241 | 262 | 282 | 302 | 323 | 343 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| write p99, median second | 11 | 11 | 10 | 14 | 13 | 11 | 11 | 8 | 10 | 22 | 16 | 13 | 12 | 23 | 43 | 23 | 30 |
| worst second | 119 | 70 | 38 | 65 | 62 | 71 | 29 | 14 | 57 | 150 | 59 | 43 | 101 | 54 | 201 | 113 | 175 |
| MB/s | 392 | 399 | 415 | 415 | 432 | 446 | 400 | 415 | 420 | 505 | 503 | 436 | 413 | 519 | 486 | 484 | 449 |

The tail is shorter than in [the instrumented run](six-minutes-with-direct-sweeps.md), which had 57 and 200, but one run of each proves no gain. CPU and bytes did not fall.
The p99 did not come back after the restart: the nodes stayed at 7 cores, and syncs took about three times as long as at first. Free space fell from 24.5 GiB to 4.0 by 343 s, and value files still grew.
The nodes logged "some ranges are unavailable" four times, and once that a copied replica had not yet been compared. Those were not traced.

## Transfers

    SECONDS_EACH=4 bench/transfers.sh seam RATE --ranges 24 --settle 2s --warm-up 1s --concurrency 16384 FLAGS

0ef29376 (0.3) and 50b7e596 took turns, 0.3 first. Each row is a new cluster. A turn of 0.3 took 31 to 35 s, and the others 103 to 110.

| build | wait, s | run | offered | paid | p50 | p99 | p99.9 | longest | read p99 | decline p99 | µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3 | 0 | peak |  | 53,500 | 290 | 471 | 679 | 697 |  |  | 138 |
|  |  | steady | 50,000 | 49,960 | 25 | 79 | 98 | 107 |  |  | 94 |
| 0.4 | 221 | peak |  | 112,198 | 128 | 404 | 551 | 983 |  | 637 | 88 |
|  |  | steady | 50,000 | 50,006 | 95 | 266 | 389 | 535 |  | 365 | 112 |
|  |  | reads | 89,758 | 68,616 | 597 | 4,272 | 5,259 | 5,865 | 265 | 4,268 | 104 |
|  |  | kill | 89,758 | 74,458 | 543 | 2,130 | 2,867 | 3,516 |  | 2,566 |  |
|  |  | statements, even |  | 37,236 | 428 | 610 | 689 | 1,141 |  |  | 195 |
|  |  | statements, Zipf |  | 26,870 | 686 | 935 | 1,080 | 1,373 |  | 890 | 188 |
| 0.3 | 41 | peak |  | 49,414 | 326 | 440 | 452 | 458 |  |  | 101 |
|  |  | steady | 50,000 | 48,180 | 242 | 380 | 396 | 408 |  |  | 103 |
| 0.4 | 134 | peak |  | 64,721 | 235 | 434 | 740 | 1,067 |  | 804 | 105 |
|  |  | steady | 50,000 | 49,526 | 68 | 169 | 342 | 443 |  | 188 | 124 |
|  |  | reads | 51,776 | 50,506 | 69 | 161 | 235 | 382 | 69 | 122 | 127 |
|  |  | kill | 51,776 | 52,324 | 61 | 260 | 497 | 735 |  | 96 |  |
|  |  | statements, even |  | 50,734 | 315 | 445 | 515 | 864 |  |  | 171 |
|  |  | statements, Zipf |  | 29,684 | 629 | 807 | 895 | 1,129 |  | 694 | 173 |
| 0.3 | 16 | peak |  | 53,552 | 295 | 392 | 408 | 416 |  |  | 105 |
|  |  | steady | 50,000 | 49,963 | 152 | 235 | 255 | 265 |  |  | 104 |
| 0.4 | 59 | peak |  | 92,807 | 161 | 391 | 562 | 832 |  | 594 | 92 |
|  |  | steady | 50,000 | 49,776 | 40 | 95 | 144 | 250 |  | 173 | 138 |
|  |  | reads | 74,245 | 76,241 | 113 | 369 | 560 | 754 | 147 | 350 | 106 |
|  |  | kill | 74,245 | 76,879 | 133 | 406 | 503 | 811 |  | 503 |  |
|  |  | statements, even |  | 53,566 | 295 | 447 | 486 | 637 |  |  | 166 |
|  |  | statements, Zipf |  | 31,802 | 582 | 767 | 856 | 1,065 |  | 712 | 169 |

The ratio of the peaks' medians is 1.7, and it was 1.6 in the figures below, which the guide had before. Both releases were about 30% slower now, so the host is the likely cause. These runs cannot rule out that 0.4 lost speed too.

| slightly earlier builds | target | result |
| --- | --- | --- |
| the peak, in thousands a second | 150 | **114, 125, 130**; 0.3 had 73, 78, 77 |
| the longest transfer there | | 854, 686, 617; 0.3 had 325, 407, 389 |
| the p50 at 50,000 a second | | 17, 15, 14; 0.3 had 39, 29, 29 |
| the p99 there | 25 | **44, 45, 41**; 0.3 had 107, 106, 87 |
| CPU for a transfer there, and at the peak, µs | | 139 to 145, and 73 to 84; 0.3 had 94 to 97, and 74 to 82 |
| the p99 of a current read and of a decline, at 60,000 a second with `--read-rate 1000` | 50 | 34 and **95** |
| the same at 100,000 | 50 | **63 and 164** |
| the longest transfer if the first coordinator is killed, at 60,000 and at 100,000 | 800 | 358 and 586 |
| the peak with `--fee --statements`, on even and on Zipf accounts | | 64,700 and 35,500 |

### Again, on a quiet host

To settle that, ff8cb331 and 084b14e5 took four turns each, the older first. No turn waited over 2 s for the host, and no transfer failed.

| | ff8cb331 | 084b14e5 |
| --- | --- | --- |
| the peak, in thousands a second | 80, 118, 127, 119 | 113, 123, 117, 112 |
| the p99 there | 475, 277, 259, 305 | 356, 317, 363, 373 |
| the p50 at 50,000 | 13.5, 16.3, 17.1, 16.5 | 19.0, 16.8, 18.4, 15.4 |
| the p99 there | 33, 41, 48, 44 | 46, 58, 46, 36 |

So the host was the cause. The last changes gained nothing on one machine. The median peak is 3% lower, which is within the runs' spread, and the p99 at the peak may be a fifth higher.
