# The fleet, after Raft was replaced

## The questions that need more than one machine

Each was written down before its machines were rented.

1. **Does a server among 48 do 85% of what one among 12 does?** Each needs cores of its own, and 48 with their drivers need about 250.
   The same machines then rehearse the full job at half its size, so that the large fleet is not spent on mistakes.
2. **Does the full job hold its limits on 300 servers, and its promises through power cuts, a destroyed machine and a lost zone?** A server takes
   0.4 of a core at that rate, and its machine as much again. So it needs 100 machines of 4 cores, and only whole machines can lose power.
3. **Do 1,000 nodes pass a merge storm and the promise check?** 300 idle processes already take a good part of 32 cores, and the check has each node serve callers.
4. **With five replicas, does the job go on when one machine is destroyed as another loses power?** Twelve machines are enough to show it.

The answers cost about 500 core-hours, of which some 70 were machines left idle between runs.

## The figures

[Later runs](fleet-again.md) have replaced these in the guide.

| run | figures |
| --- | --- |
| the full job on 306 servers | 219 µs an op; write p50, p99 and p99.9 of 15, 118 and 415 ms; none of 421 million requests failed |
| its longest write at a destroyed machine, a power cut and a lost zone | 1.0, 1.1 and 1.9 s |
| five replicas on 36 servers, with two machines at once | 0.9 s |
| the peak of a server among 12, and among 48 | 61,000 to 68,000 a second, and 42,000 |
| an idle node among 102 with TLS, and among 1,000 without | 3.1% and 3.7% of a core |

## The runs

[fleet-reports.tar.xz](fleet-reports.tar.xz) has every report that a driver finished, and the promise check's output. The encoded histograms are left out, so each run also has its merged report.

| folder | commit | run | outcome |
| --- | --- | --- | --- |
| scaleout-12, scaleout-48 | 4b4186a7 | 20,000 and 25,000 a second for each server, then the peak | 66% |
| avoidance-48 | 4b4186a7 | peaks with and without avoiding slow nodes | no difference in rate; one false wrong answer |
| job-144 | 4b4186a7 | the job for 6 minutes, with the faults | `recovery` failed, at 37 s |
| job-306 | 9d27998f, and the first form of the relay below | the full job | `recovery` failed at 43 s, and `sufficient` |
| storm-102 | e0de6ccf, and the relay's second form | the ledger alone | no failure |
| storm-1020-small | the same | TLS, 512 MiB a node | stopped: a founder did little but collect garbage |
| storm-1020-tls | the same | TLS, 1.5 GiB | collapsed |
| storm-1020-dials, storm-1000-dials | with the two changes to dialing | the ledger alone; then the check on the same cluster, while a second ledger loaded | no failure; then collapsed |
| storm-1000 | c25b5e80 | no TLS | `recovery` failed, at 41 s |
| five-36 | c25b5e80 | five replicas | every check held |

Their provider took two machines away during the storms. The first went while the ledger ran, which cost it no request, and kept the check from starting.

## A floor that Seam cannot loosen

The old floor was probed beside Seam's own traffic, so a costlier Seam raised its own limit. The new one sends the job's rate to 200 lines of Go that only replicate and sync.
It shows the cost in CPU well: 129 and 136 µs an op on the two fleets, against Seam's 228 and 219.

As a bound on latency it failed. Its write p99 was 74 ms on 48 machines, where Seam's calm minutes had 30 to 50. A few starved machines set it, and it does not avoid them.

## 100 µs an op is below the floor

Three servers took 1,833 requests a second each, on two cores of a shared machine, with TLS. An op cost 6.5 context switches. A third of those were Go's monitor thread, which each sync wakes.
Each row is one run of 8 s, and the first is four.

| change, by itself | µs an op | write p50, ms | verdict |
| --- | --- | --- | --- |
| none | 203 to 208 | 1.9 to 2.3 | |
| `GOMAXPROCS=1` | 192 | 2.2 | it doubles the p99 |
| 1 ms of timer slack for the monitor thread | 191 | 1.8 | it needs privileges, and a guess at which thread that is |
| give up the processor before a sync | 211 | 2.5 | no gain |
| hide the sync from Go's scheduler | 178 | 1.6 | a stalled disk would stall the collector, and so the node |
| at most one sync in 2 ms | 186 | 4.6 | it doubles the latency |
| the floor | 164 | 1.3 | |

None was kept. The last three changes are in "raftlog: trials of cheaper syncs on a lightly loaded node", on the branch `fleet-sync-trials`.
The cure for this cost is fewer, busier servers: at 25,000 requests a second each, an op takes 37 µs.

## Scale-out: a wrong guess

At the peak, a third of the 48 servers led almost nothing, because they were avoided as slow. A copyset's third store then served up to 115,000 requests a second, against a usual 30,000.
That looked like the cause. In alternating runs of 30 s it was not:

| `node.slow-factor` | requests a second | write p99, ms |
| --- | --- | --- |
| 0 | 1,707,000; 1,953,000 | 402; 221 |
| 1.5 | 1,927,000; 1,797,000 | 86; 372 |

So avoidance is unchanged. The median server used one of its two cores. A driver's CPU for a request rose from 7 µs to 10.6, and one account had about 3% of all requests.
At a fixed 25,000 a second, a server's CPU for an op was nearly the same in both sizes: 35 and 37 µs.

## A wrong answer that was the driver's

One of those runs said that the house account had grown by 10,927,588, with 10,860,111 added. A starved driver had ended the run before 10 s late.
The others had already read the account for the next run, so its last adds counted in that one. The late driver's own reading showed growth of exactly 10,860,111.
The merged report now starts from the last reading, and the check is as strict (`TestHouseLeavesOutAnEarlierRunThatOneShardEndedLate`).

## Scans of everything stopped all writes

`recovery` has 64 nodes at a time make a current scan of the whole keyspace. On 144 servers each fenced all 4,300 ranges for itself.
The ledger's write p99 was 1 s for as long as that went on, and almost no scan ended until the load did.

| option | verdict |
| --- | --- |
| Fence only the ranges that a limited scan reads | Later pages are read at its timestamp, so P14 would no longer hold for them. |
| Share the work among one node's callers | The callers are on different nodes. |
| **The first range's leader seals the span once, for all who are waiting** | It reuses the relays of snapshot scans, and their rule that nobody joins a round that has begun. |

On 306 servers the scans then ended under load, and most drivers' write p99 was about 130 ms meanwhile. But each 64 nodes took 7 s or more.
The relay looked at its 10,300 ranges 128 at a time, and now looks at all at once. That was not run again at this size. Among 1,000 nodes, with 4,700 ranges and a light load, each 64 took 2.6 s.

**`recovery` still fails at both sizes.** A range may rest for a second between fences, so 16 turns hardly fit in 30 s. Scans of different spans, and those of limited certificates, are not shared.

## Journals' tails split for ever

Among 306 servers a range splits at 1,000 requests a second. Each driver's tail had about that many, and split every 5 s, though all its load went to the right half.
That left 362 ranges in 150 s, of 1 to 2 MiB, which is too large to merge. A split by load must now leave the left half a twelfth of the newest requests
(`TestHotRangeSplitsOnlyIfThatDividesItsLoad`). The full job has not been run since.

## A storm of handshakes

With TLS, 1,020 nodes failed within 10 s of the check's start. Handshakes took a third of the nodes' CPU, and soon each dialed other stores about 100 times a second.
One node had 650 dials under way and over 300 handshakes waiting for a turn. Without TLS a node dialed 34 to 75 times in two minutes.

The first cause is not known. The likeliest is that every node connects to the check's few leaders at once, and their links to other stores wait behind those handshakes. Two things then multiply the dials:

- A peer that has not echoed for 0.3 s is sought through a new relay at every tick, and each relay must dial it.
- A dial is repeated every 150 ms until TCP connects, and each repeat that connects shakes hands. One node had seven connections to one peer.

"peers, transport: one slow handshake no longer causes dozens", on the branch `fleet-dial-trials`, bounds both. **The cluster collapsed as before**, so it was not kept.
[The whole cause](../decisions/handshakes.md) was found later, and mended.

An earlier attempt gave each node 512 MiB. A founder had 1,600 connections to stores, with a buffer of 64 KiB each, and spent 80% of its CPU on collecting garbage.

## Left unexplained

- Over half of the etcd API's transactions timed out among 306 servers, even before the faults. That was [traced later](../decisions/crowded-ranges.md).
- Nine times in the full job, a server logged "no other replica has been compared with this one, though it was copied". The checks of replicas at the end were clean.
