# What the fixes since ef3e152a cost

The fixes were made without regard to speed, so the question is only what they took from it. Each bug's file has the cost of its own fix. This one has the cost to whole workloads.

The two builds ran in turn on one idle virtual machine of 32 cores, with fsync on and every answer checked. All runs are shown, in their order.

## The ledger

    bench/job.sh large --accounts 6000000 --rates 400000 --duration 20s --fault-every 30s --fault-for 4s

| | ef3e152a | 02ba62f3 |
| --- | --- | --- |
| CPU for each operation, µs | 31.5, 29.8, 29.9 | 31.1, 31.1, 30.4 |
| write p50, ms | 3.30, 3.11, 3.17 | 3.27, 3.32, 3.28 |
| write p99, ms | 23.1, 14.2, 12.4 | 22.2, 15.9, 23.0 |
| write p99.9, ms | 82, 56, 71 | 100, 76, 113 |
| read p99, ms | 7.1, 6.3, 5.5 | 5.9, 5.8, 5.7 |
| the machine's wait for its host, s | 6.9, 0.6, 1.5 | 1.2, 1.5, 0.9 |

No request failed, and no answer was wrong. CPU and the median write are about 4% higher. The slowest writes may be slower too, but three runs that vary so much cannot show it.

The same was run again after the later fixes:

| | ef3e152a | adc6c222 |
| --- | --- | --- |
| CPU for each operation, µs | 31.3, 30.9, 30.1 | 30.8, 31.5, 30.1 |
| write p50, ms | 3.21, 3.39, 3.10 | 3.17, 3.23, 3.13 |
| write p99, ms | 14.7, 34.5, 11.8 | 26.7, 21.0, 15.8 |
| write p99.9, ms | 65, 57, 58 | 66, 81, 60 |
| read p99, ms | 6.2, 6.2, 5.4 | 6.3, 6.3, 5.3 |
| disk, MiB | 2,538, 2,725, 2,469 | 3,256, 3,140, 3,336 |
| the machine's wait for its host, s | 4.9, 7.4, 1.6 | 0.7, 1.7, 0.6 |

Again no request failed, and no answer was wrong. The 4% did not recur. The disk takes a quarter more, which is probably [the ballast](../bugs/bug-no-room-to-compact.md) that small stores now keep too.

And after the fixes to hangs and outages, which add [parity to the logs](../bugs/bug-two-stores-cannot-open.md):

| | ef3e152a | 93de7243 |
| --- | --- | --- |
| CPU for each operation, µs | 30.3, 32.1, 34.2 | 33.3, 36.1, 31.3 |
| write p50, ms | 3.25, 3.35, 3.72 | 3.33, 4.05, 3.15 |
| write p99, ms | 13.9, 12.0, 33.1 | 10.9, 31.8, 16.8 |
| write p99.9, ms | 69, 25, 176 | 81, 91, 71 |
| read p99, ms | 6.2, 6.5, 15.1 | 5.1, 11.8, 7.7 |
| disk, MiB | 2,583, 2,411, 2,580 | 3,059, 3,279, 3,365 |
| the machine's wait for its host, s | 2.4, 5.4, 3.0 | 3.0, 7.1, 0.4 |

No request failed, and no answer was wrong. The median CPU is 4% higher, which is within the runs' spread.

And once each sync of the log came to be marked by a second one, so that a bad last page cannot pass for a torn write:

| | ef3e152a | b7d20eb1 |
| --- | --- | --- |
| CPU for each operation, µs | 31.6, 29.6, 31.5 | 31.6, 31.9, 32.5 |
| write p50, ms | 3.33, 3.12, 3.38 | 4.21, 4.98, 4.63 |
| write p99, ms | 28.7, 13.2, 18.5 | 18.0, 22.8, 20.6 |
| write p99.9, ms | 79, 62, 59 | 68, 83, 77 |
| read p99, ms | 7.7, 6.4, 6.4 | 5.7, 7.0, 7.0 |
| disk, MiB | 2,291, 2,803, 2,426 | 3,185, 3,515, 3,269 |
| the machine's wait for its host, s | 5.9, 0.8, 10.1 | 2.7, 28.3, 10.9 |

No request failed, and no answer was wrong. The median write takes 1.3 ms longer, or 39%.

## Transfers

    bench/transfers.sh seam 0

| | ef3e152a | 7a50d192 |
| --- | --- | --- |
| paid each second | 21,361, 24,144, 23,137 | 22,125, 24,194, 22,911 |
| p99, ms | 55.5, 35.1, 36.4 | 39.4, 36.0, 36.1 |
| CPU for each, µs | 239, 184, 190 | 200, 182, 191 |

They show no cost. This is the driver's usual number of callers, which is far from the peak.

Later a transaction's record came to list its keys:

| | ef3e152a | 93de7243 |
| --- | --- | --- |
| paid each second | 24,695, 27,598, 22,374 | 25,546, 22,055, 22,357 |
| p99, ms | 51.5, 29.1, 37.8 | 31.4, 37.6, 37.0 |
| CPU for each, µs | 200, 163, 198 | 181, 207, 206 |

The median rate is 9% lower, and the median CPU 4% higher. The runs overlap, so three cannot show whether that is a cost.

And with the second sync of the log:

| | ef3e152a | 7826ae88 |
| --- | --- | --- |
| paid each second | 20,767, 24,738, 25,995 | 20,811, 20,696, 20,523 |
| p99, ms | 57.1, 33.2, 30.9 | 38.8, 40.1, 41.6 |
| CPU for each, µs | 236, 180, 174 | 206, 201, 204 |

The median rate is 16% lower, and the median CPU 13% higher. The callers are a fixed number, so a slower commit lowers the rate.
