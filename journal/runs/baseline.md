# The baseline

    7565541b5c4d1c6bef8dfca4a36f368dd80b2af1

This is the first commit at which a cluster runs the main job from start to finish: ledger traffic, archival, merges, a
paused follower, and subsuming snapshots. Later versions are measured against it.

The store and the replicas had not been tuned. The storage engine and the transport had: they were ready first, and their
trade-offs were measured on their own ([version-layout.md](../decisions/version-layout.md), [transport.md](../decisions/transport.md)).

## The command

Build that commit's `seam` as `OLD`. Its own harness could not cancel a drain, so the harness and the driver are those of
`408347b`:

    go -C bench run . --systems baseline --baseline OLD --rates 100000 --duration 20s --fault-every 21s --fault-for 3s

That is 3 nodes of 4 cores, 1 million accounts in 48 ranges, and one node drained and then paused for 3 s. The machine was a
32-core AMD EPYC virtual machine that ran nothing else, on a host that did.

| run | ops/s | write p50, p99, p99.9 (ms) | read p99 | follower read p99 | CPU µs an op | merges | subsumed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 100,100 | 3.1, 2,626, 3,957 | 401 | 3,131 | 83.6 | 99 | 16 |
| 2 | 99,962 | 2.6, 935, 2,728 | 241 | 2,204 | 83.3 | 88 | 19 |
| 3 | 99,943 | 5.3, 2,597, 3,758 | 1,289 | 2,855 | 79.3 | 91 | 22 |

No answer was wrong, no request failed, and staged bytes ended at 0. Three earlier runs, with the driver of `386c5dc`, had
a write p99 of 787, 1,312 and 1,068 ms.

The seconds are all around the pause. This version does not tell clients that a node is draining or behind, and hands
leaders back to a node that is still catching up. [tail-latency.md](../decisions/tail-latency.md) goes on from here.
