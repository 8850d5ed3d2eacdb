# The fleet, once more

## The questions

Each was written before its machines were rented.

1. **Is it the hot keys that keep a server among 48 at two thirds of one among 12?** The busiest account's load grows with the cluster, and one leader has it all.
   So both sizes run with skewed keys, and then with even ones. That takes 48 machines of 2 cores, and 16 drivers.
2. **On the final code, does the full job on 306 servers keep its limits and promises through power cuts, a destroyed machine and a lost zone?** It takes 102 machines of 4 cores, and 16 drivers.
3. **With five replicas at that size, does it go on when one machine is destroyed as another loses power?** The same machines answer that.
4. **On the final code, do 1,000 nodes with TLS pass a merge storm and the promise check, each at about the cost of one among 100?** The same machines again, without most of the drivers.

The first of these gave half the earlier rate, which raised another: **is that the code, TLS or the machines?** Four clusters of 12 ran at once, with each build, with TLS and without.

[The guide](../../docs/scale.md) has the answers. With [the handshakes](../decisions/handshakes.md) and [the timeouts](../decisions/crowded-ranges.md), they cost 444 core-hours.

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
