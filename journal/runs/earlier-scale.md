# Earlier figures at scale

This was [the guide to scale](../../docs/scale.md) at ebed4e26, from runs before Raft was replaced. Its words, such as *now* and *latest*, are of that time.

300 servers carry the full job's 550,000 requests a second, and pass the promise check through power cuts, lost machines and a lost zone.
**They miss the latency limits**: write p99 was about 65 ms, on machines whose bare network and disk take 31. 1,014 nodes serve a merge storm and pass the promise check.
At the highest rate that holds the limit on write p99, a server does 71% (skewed keys) and 83% (uniform) as much among 48 as among 12; at its peak, about 90%.
Every figure is from one run. **All were measured before [the latest changes](earlier-figures.md#targets)**, which replaced the Raft library and the rule for returning disks.
The journal has [the bottlenecks](scale.md), and [the commits measured and the runs that failed](measurements.md#scale).

## The machines

Rented virtual machines on shared hosts, with 4 GiB for each core. Servers had 4 cores and drivers 8, unless it says otherwise. Their network is a tunnel and their
disk a loop device, both of which run on the machine's own cores. Zones were labels, with no delay between them. TLS was off.

They are slow and uneven. The **floor** is two round trips and an fsync, with no Seam in it. During the full job its p99 was from 15 to 38 ms on the ten
machines probed. In an earlier fleet of the same kind, the slowest machine took 7 times as long as the fastest over one computation.

## The cost of a node

![The cost of an idle node, from 10 nodes to 1,008](node-cost.svg)

An idle cluster with one range: the median node, and in brackets the greatest.

| nodes | machines | CPU, % of a core | memory, MiB | files and sockets | KB/s sent | a split is known: p50, p99 | a merge |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 10 | 1.8 (3.2) | 36 (40) | 32 (35) | 26 | 3, 5 ms | 2, 26 ms |
| 104 | 8 | 1.5 (2.3) | 39 (42) | 37 (50) | 10 | 4, 8 ms | 8, 16 ms |
| 306 | 18 | 1.7 (4.9) | 41 (45) | 44 (58) | 26 | 17, 33 ms | 34, 90 ms |
| 1,008 | 36 | 1.6 (3.5) | 46 (56) | 44 (61) | 32 | 6, 47 ms | 21, 43 ms |

*Sent* is all that a machine sent, divided by its nodes: gossip, the directory, and whatever else ran there. *Known* is from the acknowledgement until a node
gives clients the new route. Clusters of 10, 100 and 1,008 formed in 1.6, 3.0 and 33 s.

The simulator passes with 1,000 nodes, in 324 s on two cores (with 7 rehearsals of a power loss). It takes about 6 GiB.

    go test ./internal/testing/sim -run LargeCluster -v -timeout 30m -nodes 1000

## Packets and round trips

Nine servers, one to a machine, took 30,000 requests a second from one driver of 4 cores, on 300,000 accounts. The versions from before and after [the witnessed read](../decisions/witnessed-reads.md) and
[connections that carry data both ways](../decisions/round-trips.md) took turns, three times. These runs are newer than the rest of this page. Latencies are in ms, and no request failed.

| | the aim | before | now |
| --- | --- | --- | --- |
| packets that the servers send, for an op | 2 | 3.17, 3.20, 3.19 | 2.00, 2.00, 1.93: met |
| of those, bare acknowledgements | | 0.81, 0.80, 0.80 | 0.38, 0.39, 0.36 |
| server CPU, µs an op | 130 | 198, 209, 199 | 190, 192, 182: **missed** |
| the servers' whole machines, µs an op | | 476, 503, 480 | 423, 432, 403 |
| write p50 | | 3.8, 4.3, 3.7 | 4.0, 4.2, 3.7 |
| write p99 | no worse | 10.0, 16.0, 8.2 | 8.3, 12.2, 7.4 |
| current read p50 | | 3.3, 3.5, 3.1 | 2.0, 2.1, 1.8 |
| current read p99 | no worse | 9.3, 14.8, 6.8 | 4.7, 6.4, 4.5 |
| follower read p99 | no worse | 6.0, 8.2, 3.7 | 4.4, 6.0, 4.3 |

A current read now takes one round trip, as a follower read does. At this load the CPU goes to waking threads more than to packets. Neither change was run on a larger cluster.

## Scale-out

### Within the limit

One server to a machine of **2 cores**, and a driver of 4 for three servers; 50,000 accounts and 27 ranges for each server; archival. Each rate had
a new cluster, 20 s to settle and 20 s of traffic, during which every server's machine measured the floor. The limit on write p99 is 10 ms or twice
that floor's p99, whichever is more. In 30 runs no request failed, and no answer was wrong.

| keys | servers | highest rate that held, for each server | in all | write p50, p99 | limit | read p99 | next rate tried: its write p99, and limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| skewed | 3 | 25,000 | 75,000 | 15, 63 ms | 68 | 39 ms | 27,500: 180, 67 |
| | 12 | 8,750 | 105,000 | 13, 87 ms | 95 | 42 ms | 10,000: 104.5, 103.6 |
| | 48 | 6,250 | 300,000 | 9, 90 ms | 103 | 40 ms | 7,500: 119, 107 |
| | **48 against 12** (the aim is 70%) | **71%** | | | | | |
| uniform | 3 | 25,000, the most tried | 75,000 | 9, 39 ms | 66 | 27 ms | |
| | 12 | 7,500 | 90,000 | 11, 78 ms | 97 | 39 ms | 8,750: 180, 104 |
| | 48 | 6,250 | 300,000 | 9, 60 ms | 99 | 34 ms | 7,500: 124, 105 |
| | **48 against 12** | **83%** | | | | | |

**Read these with care.**

- The steps are a fifth of the rate, and one of them decides the 71%: had 12 servers been 1 ms quicker at 10,000, it would be 63%.
- The limit is loose, because the load itself raises the floor: the tunnel shares two cores with the server, which used half of one. At 1,000 requests a second
  for each server, the floor's p99 was 3.7, 7.9 and 27 ms on 3, 12 and 48 machines, and write p99 was 3.9, 7.3 and 29.
- The fixed limits of 50 ms for write p99.9 and 5 ms for read p99 held in none of the table's runs.
- Three servers at 20,000 with uniform keys ran twice. Once write p99 was 60 ms, and once 548, from a stall of about a second that was not examined.
- Three servers do three times as much each as 12, probably because their requests come from one driver and so in larger batches.

### At the peak

One server to a machine and one driver for three; 100,000 accounts and 27 ranges for each server; archival; 40 s. No request failed, and no answer was wrong.

| servers | skewed: requests/s | each | write p99 | uniform: requests/s | each | write p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 296,355 | 98,800 | 47 ms | 276,930 | 92,300 | 59 ms |
| 12 | 704,353 | 58,700 | 229 ms | 590,577 | 49,200 | 264 ms |
| 48 | 2,553,943 | 53,200 | 287 ms | 2,078,414 | 43,300 | 514 ms |
| **48 against 12** (the aim is 70%) | | **91%** | | | **88%** | |

**These are peaks**, with 1,024 requests in flight for each server, and do not hold the latency limits.
The floor was not measured in these runs.

### With the latest changes

One later run held each server to 2 of its machine's 4 cores, and used the same 48 machines for both sizes. **The aim of 85% was missed:** with skewed keys, a server among 48 had a write p99 of 22 ms at
17,500 requests a second, which a server among 12 had at 25,000 to 32,500. Its higher rates were spoiled by a crash that is since mended, and its runs were too short.
[The journal](../decisions/new-load.md#from-12-servers-to-48) has the figures.

## The full job

300 servers on 100 machines in three zones, and 20 drivers. 60 million accounts in 8,000 ranges, and 1,500 more ranges to archive, were loaded in under 50 s.
Then came 150,000 writes and 400,000 reads a second: for 10 minutes with three servers at a time drained and paused for 30 s, and for 150 s more with the faults below.

**Only two of the 20 drivers' reports were kept**; the others were deleted by mistake before they had been copied. The rows marked † are of those two,
a tenth of the traffic. They were the two smallest files, so they probably flatter: other drivers showed seconds with a p99 of up to 1.6 s in the first two minutes.
They had no wrong answer, in 38 million requests and 11 million keys read back. The house account's total, which needs every report, was not checked. No server exited by itself.

| the first 10 minutes | limit | measured |
| --- | --- | --- |
| floor: p50, p99 | | 7.7, 31 ms |
| write p50 † | | 11 ms |
| **write p99** † | 10 ms, or here twice the floor: 62 | **65 ms** (56 and 74): missed |
| write p99.9 † | 50 ms | 182 ms: missed |
| read p99: current; follower † | 5 ms | 37; 26 ms: missed |
| requests a second for each server core | | 1,375, without holding the limits; the servers used 125 to 157 of the 400 cores |
| failed requests †; follower reads answered † | 0.01%; 99.9% | none; all |
| merges an hour | 5,000 | 6,000 (1,006 in all) |
| replicas subsumed | some | 11, and 134 by the end |
| most bytes staged, sampled every 30 s | | 79 MB on a server, 198 MB in all; 0 at the end |

Balancing sent 25 to 45 snapshots a second throughout. [Its cause is mended](../decisions/placement.md#coming-to-rest-under-load), but this job has not been run again.

### Faults under that load

They were dealt twice. The first time they struck all three zones, but the promise check had refused to start because a lagging server was still paused. So they were dealt again at once,
in the last 45 s of the load, with the check recording through all 294 servers that survived. That time all struck one zone, the one that had already lost a machine.

| fault | writes: the worst second's p99 † | fully replicated again |
| --- | --- | --- |
| Power cut of 5 machines within 5 s; rebooted 5 s later | 1.0 s | about 6 s after the reboot |
| One machine destroyed | 0.6 s | after 67 s, of which `node.dead-after` is 60 |
| The zone cut off for 15 s | 1.3 s | about 5 s after healing, but for the destroyed machines' ranges |

In both rounds together no request of those two drivers failed, and their longest write took 3.5 s. `seam status` showed 3 ranges unavailable while the zone was away,
and 1,745 in one sample as it healed. The same [false report](../decisions/membership.md#what-a-returning-zone-says) was later reproduced on 12 nodes, and mended.

**Every check held**, over 245,939 operations, 600 splits, 685 merges, 4,580 snapshots and 57 subsumptions. `seam check` was clean, and nothing was left staged.

## 1,000 nodes in a merge storm

Ranges split at 16 KiB, logs keep 16 entries, and a node is dead after 5 s. The ledger loads 100,000 accounts into the new cluster and sends 8,000 requests a second
for 100 s. The promise check records through every node for 110 s, while a founder is paused for 4, 8 and 12 s.

| 1,014 nodes on 78 machines | the later run | the earlier run |
| --- | --- | --- |
| the ledger: wrong answers; failed requests | none; none | none; none |
| write p50, p99 | 3.7, 42 ms | 13, 119 ms |
| merges, snapshots and subsumptions while recording | 4,359; 17,744; 19 | 4,190; 22,719; 33 |
| every node shown to take writes and to read every range (the limit is 30 s) | 10.9 s | **52 s** |
| files and sockets of the median node after that | 231 | 2,095 |
| verdict, on 233,000 operations | **every check held** | `recovery` failed |

Between the two, reads of many ranges came to be [relayed](scale.md#every-node-reads-every-range). The check is the same, the machines were others, and much else changed too.
In the later run no server exited and no range was unavailable. Ranges were short of replicas four times, for 5 to 10 s. The median store had 10 replicas;
the fullest had 424 after the load and 52 at the end. A node used about 120 MiB, and the most connected had 1,630 files and sockets.

## Not run

- The full job and its faults a second time, since the fixes that it led to.
- The full job without archival, so the limit of 1.5 times its p99 is not checked.
- The longest pause of a write to a merging range, 2,000 emptied ranges at once, and a dip in load, at this size. The scenarios in
  [promises.md](../../docs/promises.md) measure them on one machine.
- Anything with TLS, the etcd API under the ledger, or real distance between zones.
