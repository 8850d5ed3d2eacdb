# The fleet, once more

## The questions

Each was written before its machines were rented.

1. **Is it the hot keys that keep a server among 48 at two thirds of one among 12?** The busiest account's load grows with the cluster, and one leader has it all.
   So both sizes run with skewed keys, and then with even ones. That takes 48 machines of 2 cores, and 16 drivers.
2. **On the final code, does the full job on 306 servers keep its limits and promises through power cuts, a destroyed machine and a lost zone?** It takes 102 machines of 4 cores, and 16 drivers.
3. **With five replicas at that size, does it go on when one machine is destroyed as another loses power?** The same machines answer that.
4. **On the final code, do 1,000 nodes with TLS pass a merge storm and the promise check, each at about the cost of one among 100?** The same machines again, without most of the drivers.

The first of these gave half the earlier rate, which raised another: **is that the code, TLS or the machines?** Four clusters of 12 ran at once, with each build, with TLS and without.

[The last section](#the-answers) has the answers. With [the handshakes](../decisions/handshakes.md) and [the timeouts](../decisions/crowded-ranges.md), they cost 444 core-hours.

## The runs

[fleet-again-reports.tar.xz](fleet-again-reports.tar.xz) has every driver's report without its histograms, each run's merged report, and the check's output.

| folder | commit | outcome |
| --- | --- | --- |
| handshakes-before, handshakes-after | 317f6aee; an early form of 679880ec | collapsed; `recovery` failed, at 71 s |
| crowded-306 | a later form of it | `sufficient` failed |
| scaleout-12-\*, scaleout-48-\* | 89782bb2 | 50% with skewed keys, and 59% with even ones |
| scaleout-control-0 to 3 | 89782bb2 and 317f6aee with TLS, and then without | 307,000, 344,000, 378,000 and 389,000 a second |
| job-306 | 03694e1e | `recovery` failed at 42 s, and `sufficient` |
| five-303 | the same | `recovery` failed at 37 s, and `sufficient`; one driver had failures |
| storm-1000, storm-100 | the same | `recovery` failed, at 63 s; the 100 had only the ledger |

## Scale-out: another wrong guess

Hot keys are only a small part of it. A server used 0.7 of a core among 12, and 0.45 among 48. Its machine used as much again, to send 28,000 to 34,000 packets a second.
So packets seem to be the limit, and a larger cluster puts fewer requests in each. The write p99 among 48 was 2.4 s, against 0.3 to 0.5.

These machines did under half of what [the earlier ones](fleet.md#the-figures) had, with either build. The newer build was 3 and 11% behind in the control, but like clusters differed by up to 21%.
Not tried: holding a connection's writes for a part of its round trip. The present spacing is fixed, and only for busy connections.

## Left unexplained

- **The longest write after a lost zone has grown**: 1.9 s in the earlier run, 2.5 s in crowded-306, and 4.1 s in job-306. Most ranges resumed in 0.75 s, and 1% of those ten seconds' writes took over a second.
  A starved store gets up to 3 s of slack, which would fit. But the new patience with handshakes was not ruled out.
- With five replicas, the driver with the hottest keys had 284,794 requests fail, nearly all of them current reads. It was behind its schedule before any fault, and the others had none, so its machine is the likely cause.
  That machine's CPU was not recorded. Nor is it known why some reads waited out their 10 s while the median took 1.4.
- For a moment after the zone healed, one node's `seam status` counted 220 ranges as unavailable. No write of those seconds took over 1.5 s.

## The answers

These stood in the guide until 0.4. A server's CPU for a request was 230 µs, against a floor of 137. The write p99 was 81 ms, against the floor's 199. None of 421 million requests failed.

### The full job

102 machines had three servers each, and 61 million accounts in all. Sixteen drivers sent 561,000 requests a second for 10 minutes, with archival keeping pace.
Three servers at a time were paused for 30 s.

| | limit | measured | floor |
| --- | --- | --- | --- |
| write p50 | | 16 ms | 24 |
| write p99.9 | 50 ms | 315 ms | 415 |
| read p99: current, follower | 5 ms | 77, 62 ms | 189 |
| merges an hour | 5,000 | 5,600 | |

One driver's write p99 was 34 ms, and another's 395. At 1,800 requests a second a server has little to batch, so fewer and busier servers cost much less.

The load then went on through these faults, while the promise check recorded through every surviving server. The longest write before them took 2.2 s.

| fault | the longest write | replicated again |
| --- | --- | --- |
| one machine destroyed | 1.5 s | within 105 s, of which `node.dead-after` is 60 |
| a power cut of five machines | 0.9 s | 19 s after they restarted |
| their zone cut off for 15 s | 4.1 s | within 30 s of healing |

The check judged 234,825 operations. Nothing was lost or wrong, no server exited by itself, and staged bytes ended at 0. [Two checks failed](../decisions/crowded-ranges.md):

- `recovery` took 42 s, and may take 30. Each node must make a current scan of the whole keyspace, and such scans take turns.
- `sufficient` needs 27 transfers through the etcd API, and 14 succeeded. The check's scans and transactions starve each other on its few ranges.

### Two machines at once, with five replicas

303 servers took 555,000 requests a second for 165 s, at about 250 µs each. One machine was destroyed as another lost power. They shared 397 ranges.

Fifteen drivers had no failed request, and their longest write at that fault took 1.0 s. Their write p99 was 220 to 330 ms.
**The sixteenth fell 2 s behind its own schedule before the fault, and 3% of its requests failed.**

Nothing was lost or wrong, and the same two checks failed.

### Scale-out

The same 48 machines of 2 cores ran four clusters of 12 servers, and then one of 48, at saturation for 40 s.

| servers | requests a second for each | with no hot keys | packets sent for a request |
| --- | --- | --- | --- |
| 12 | 26,400 | 26,800 | 1.3 |
| 48 | 13,100 | 15,700 | 2.1 |

Among 48, a driver spreads its requests over more servers, so its batches are smaller. The servers used under half of their cores.
[Faster machines](fleet.md#the-figures) did over twice as much, and kept 66%.

### 1,000 nodes in a merge storm

Ten nodes shared each machine. Ranges split at 16 KiB, and the ledger sent 8 requests a second for each node.

| the median node | among 100 | among 1,000 |
| --- | --- | --- |
| CPU when idle | 2.3% of a core | 2.7% |
| CPU under the ledger | 7.6% | 5.7% |
| files and sockets | 121 | 116 |
| memory | 153 MiB | 272 MiB |

The promise check recorded through all 1,000, while a founder was paused three times. It judged 303,147 operations, during 5,849 merges.
Every check held but `recovery`, which took 63 s. None of the ledger's requests failed.

Give so many nodes 1.5 GiB of `node.memory` or more. A few have a connection from every other.

### Not run

- The full job without archival.
- Machines with cores of their own.
- The simulator with 1,000 nodes, since [it last passed](earlier-scale.md#the-cost-of-a-node).
