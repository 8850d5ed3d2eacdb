# The commits behind the figures

> These are the figures of the first release and before. Later ones are in [whole-job](whole-job.md) and [fleet](fleet.md).

The guides give measurements without naming commits. This page names them, so that any figure can be measured again.
It also keeps the runs that later ones replaced.

## Performance

The figures in [performance.md](../../docs/performance.md) are from "store: reuse the batches that are received, and those that confirm reads", built without a profile.

| in [earlier-figures](earlier-figures.md) | commit |
| --- | --- |
| The main job; many ranges against few; idle ranges in the targets | *before* is `89fcf31`, and *now* is `6fceb19`; the main job at 250,000 ops/s is `e6eb42a`, less a few commits before it |
| Against etcd; saturation; a node is killed; other measurements | `70921b3` |
| The runs at 275,000 ops/s and with TLS; latency against load | `7e9d4b0` |
| 60 million accounts | 200,000 ops/s as the main job at 250,000; 400,000 at `6fceb19`; 350,000 shortly before `173c53e`; 120,000 ops/s at `625a2d5`, 150,000 at `70921b3`, the first run at `892ac06`, and the rising rate at `6345bcf` |
| The scenario `merge-pause` | `2443e2b` |
| Where the CPU goes | `7e9d4b0` with a million accounts, and shortly before `70921b3` with 60 million |

Six runs of the main job with light archival at `1ccdc09`, `7e9d4b0` and `2443e2b`, at 175,000 to 215,000 ops/s, held every limit, with a write p99 of 6.2 to 8.5 ms.
Since those, [the driver collects its garbage less often](../decisions/sixty-million.md#the-slow-seconds-were-partly-the-drivers), which lowers the tails of every system measured.
Through etcd's client, `1ccdc09` peaked at 122,000 ops/s; the later rise to about 150,000 is probably the driver's.

### 89fcf31 against 7c5e3a9

The guide no longer quotes these. All the runs that were made, in the order in which they ran, on a virtual machine of 32 AMD EPYC cores. [bench/README.md](../../bench/README.md) explains the fields.
Latencies are p50/p99/p99.9/max in ms, and CPU is in µs. Every run had no error and no wrong answer, answered every follower read, and left nothing staged.
*Waited* is how long the 32 CPUs waited for the host during a commit's three runs, in seconds.

| commit | waited | run | ops/s | cpu/op | driver | write | read | follower |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 89fcf31 | 57 | 48 ranges | 488,070 | 34.6 | 14.8 | 4.68/21.1/34.7/46.7 | 1.41/16.5/29.1/42.8 | 0.83/13.1/22.6/44.4 |
|  |  | main job | 199,872 | 45.3 | 20.2 | 3.25/13.1/45.9/66.2 | 1.08/7.05/37.1/69.4 | 0.71/5.40/35.6/47.8 |
|  |  | 8,000 ranges | 402,663 | 47.5 | 16.1 | 18.9/83.5/122/208 | 2.23/29.4/57.9/142 | 1.30/16.4/36.0/145 |
| 7c5e3a9 | 114 | 48 ranges | 527,268 | 26.7 | 13.4 | 5.50/17.7/29.4/44.4 | 1.52/10.8/21.6/41.7 | 0.88/7.92/18.7/32.4 |
|  |  | main job | 199,945 | 41.5 | 20.2 | 3.95/17.1/24.5/47.4 | 1.21/8.62/15.1/36.5 | 0.78/6.15/10.8/23.9 |
|  |  | 8,000 ranges | 472,598 | 38.9 | 15.2 | 7.60/32.2/50.5/81.6 | 2.03/21.6/42.2/106 | 1.27/18.2/31.3/56.6 |
| 89fcf31 | 28 | 48 ranges | 530,344 | 32.8 | 13.7 | 4.56/14.3/22.7/32.5 | 1.34/8.97/17.2/28.4 | 0.78/6.46/13.4/20.0 |
|  |  | main job | 199,801 | 45.7 | 21.0 | 3.56/12.1/20.0/30.5 | 1.16/7.05/14.9/561 | 0.74/4.78/9.54/24.9 |
|  |  | 8,000 ranges | 438,230 | 46.4 | 16.0 | 17.4/73.4/111/241 | 1.93/26.9/53.1/229 | 1.13/13.8/34.1/128 |
| 7c5e3a9 | 185 | 48 ranges | 526,658 | 31.2 | 14.0 | 3.23/9.21/17.6/35.2 | 0.98/6.02/15.9/31.6 | 0.60/4.21/11.6/25.1 |
|  |  | main job | 199,812 | 41.2 | 20.1 | 4.11/15.1/22.9/35.9 | 1.21/7.40/15.2/38.8 | 0.78/5.20/9.71/22.9 |
|  |  | 8,000 ranges | 346,460 | 41.2 | 16.4 | 15.9/46.2/87.1/153 | 4.48/32.9/66.4/149 | 2.91/29.6/59.7/112 |
| 89fcf31 | 209 | 48 ranges | 434,863 | 28.5 | 14.1 | 11.1/32.1/50.7/71.3 | 3.24/21.4/40.8/59.6 | 1.85/17.8/37.2/51.8 |
|  |  | main job | 200,031 | 45.7 | 21.2 | 4.25/14.7/23.2/41.5 | 1.32/8.00/15.1/77.3 | 0.82/5.38/10.5/22.1 |
|  |  | 8,000 ranges | 343,355 | 50.2 | 16.3 | 23.2/85.2/126/244 | 3.28/31.5/60.7/157 | 1.99/17.8/35.6/89.7 |
| 7c5e3a9 | 240 | 48 ranges | 495,145 | 26.2 | 13.9 | 6.70/22.1/32.8/45.8 | 1.89/14.6/26.4/42.0 | 1.05/11.7/20.2/32.9 |
|  |  | main job | 199,927 | 42.4 | 21.7 | 4.39/13.7/23.5/40.1 | 1.27/6.83/13.9/34.6 | 0.80/4.88/10.5/31.8 |
|  |  | 8,000 ranges | 363,364 | 39.9 | 15.2 | 15.7/47.0/74.0/107 | 4.13/30.6/61.7/140 | 2.61/24.4/45.1/72.4 |

The comparison of peaks was poorly designed: a driver of 8 cores cannot saturate 24 cores of servers that hold 48 ranges. It needs drivers on other machines.

## Scale

Every figure in [earlier-scale.md](earlier-scale.md) is from `1693d2a`, except these.

| | commit |
| --- | --- |
| The times to form a cluster | `386c5dc` |
| The simulator with 1,000 nodes | `606324c` |
| Scale-out within the limit | `cfa0424` |
| The later run of 1,014 nodes, in which every check held | `d454c5e` |

At `7fef6fb`, with a driver for four servers, a server's peak among 48 was 56% (skewed keys) and 54% (uniform) of that among 12.
These runs failed, and [scale.md](scale.md) tells why.

| commit | run | what happened |
| --- | --- | --- |
| 386c5dc | full job | No wrong answer, but write p99 was 305 ms on a floor of 116, and the promise check reached no verdict. In another attempt two machines of different zones vanished together, and 17 ranges lost their majority for good. |
| 386c5dc | 1,008 nodes | 5,000 ranges stayed on the three founders. A quarter of the writes timed out, and four checks failed on time limits. |
| 278fa64 | 1,008 nodes | The ledger had no failed request or wrong answer, but the promise check had not begun when it ended. |
| 1693d2a | 1,014 nodes | The check `recovery` failed: it took 52 s, and the limit is 30. An earlier pass, at 5911ed1, had only one node read every range. |
| 16eb427 | full job | One driver's load failed and was restarted. Then stores that took many snapshots refused writes: 114,645 requests failed in 400 s, and it was stopped. |

## Resilience

In [resilience.md](resilience.md), `rebuild`, `grow` and both `scattered` are from `606324c`, the further run of the six overload scenarios is from `ec0c6ba`,
and the scenarios with old and empty disks are from `fffe7f4`.

## The simulator

Of the 50,000 seeds in [testing.md](../../docs/testing.md#random-storms), the first part ran at `0366b07` and the second at `d007b38`. Commit `a3308b8` mends seed 9400004.
