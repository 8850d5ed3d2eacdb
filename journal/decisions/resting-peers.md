# Peers rest, and nodes wake together

Stores that share no range stop their heartbeats after 1.5 s. All idle timers ring at round tenths of a second of the wall clock, and news is paced by the cluster's size.
300 nodes on one machine then made 8,100 ranges in 21 s, not 80. **The aim of 3 cores for them while idle is missed**: they used 4.7 with one range, and 7.0 a minute after the splits.

## The problem

[idle-nodes.md](idle-nodes.md) guessed that a store's peers do not grow with the cluster. They did. A move brings two copysets together, and their stores then
exchanged heartbeats for 50 s. For the last ten of those only one side sent, heard no echo, and so sought relays, which made still more connections.
A minute after 1,300 ranges were made on 48 nodes, the median store was connected to 43 others. Among 300 it was 110.

The rest is waking. On these virtual machines the runtime and the kernel spend about half of an idle node's time on that. A trace of its system calls showed most timers each
on a phase of its own, so the grid of the earlier attempt had caught few of them.

## What was changed

| change | why |
| --- | --- |
| A healthy peer that nobody asks about rests (`peers/rest.go`). | It is taken to be as it was, so the next message leaves at once. The voters of a store's ranges never rest. |
| The store's ticks, idle reconciling and idle probes fall on the grid. | They share one wake-up, and one batch to each peer. |
| The grid begins at a round time of the wall clock. | Peers' heartbeats come while the node is awake. Clocks that disagree lose only this gain. |
| A spare connection is probed once in ten writes. | That is once a second when idle, where it was up to five times. |
| News pauses 1 ms for each store, up to 300, and is not sent back to whoever told it. | A move changes its route more than a dozen times, and most of those are now superseded before they are sent. |
| `/readyz` judges the ranges only if the node or a fellow voter has a trouble. `/metrics` reuses a judgment for 50 ms a node. | Every node looked at every range. The gain was not measured. |

## Measured

`bench/crowd.sh 300`, on a 32-core machine that ran nothing else. One run each. The host kept the processors waiting for 212 and 270 s in all, which is a twentieth of the time.
The run had an earlier form of the pause, which doubled from 20 ms while news kept coming.

| | before | after |
| --- | --- | --- |
| cores used, in the 5 s after the cluster formed | 12.3 | 4.7 |
| making 8,100 ranges | 80 s | 21 s |
| then, the median node's peers; its files and sockets | 110; 264 | 30; 94 |
| cores used in the next 35 s; the 35 after; the 5 after | stopped | 10.5; 7.4; 7.0, with replicas still moving |
| then, the median node's peers; its files and sockets | | 5; 44 |
| the Go client, of 6,000 ops/s | | 5,984, with a write p99 of 37 ms |
| etcd clients on every node, of 1,500 ops/s | | 1,498, with a write p99 of 341 ms and a read p99 of 764 |
| the longest write as a zone freezes, straight after that | | **2.6 s, where the aim is 1** |

The machine used 20 cores during the freeze, and had had delays of most of a second just before. Those earn [slack](overload.md), which is the likely cause. It was not traced. Among 48 nodes on 4 cores the same took 0.89 s before these changes, and 0.76 after. The reboot of all 300 was cut off by the run's time limit.

The parts were told apart on 48 nodes and 4 shared cores, with one run each. The same folders were started by each build, and measured from 5 s after all were ready.

| | cores |
| --- | --- |
| before | 1.60 |
| all but the wall clock's grid | 1.32 |
| and that, with clocks up to 3 ms apart, as on separate machines | 0.91 |

A minute after the splits, with one clock, they used 0.66 where they had used 1.51. With news that also waits for the grid they used 0.88 on a busier machine, so that gain is not shown. Resting, the probes and the pause were not measured apart.

Three nodes with 8,000 idle ranges ran side by side with three of 9dd52c34 for 32 s. Each used 2.7% of a core, against 3.6, 3.9 and 4.0%.

## Options that lost

| option | why not |
| --- | --- |
| Forget a peer after 3 s, not 40. | The first message to a forgotten peer is dropped for a greeting. Whatever retries more slowly than that would never get through. |
| Fewer heartbeats between idle fellows | The timeout, the search for a relay and the clock's vote all count on 100 ms. Not built. |
| One processor while the node is idle | 30 empty nodes used 0.18 cores with one, 0.28 with six and 0.30 with 34. But a burst would meet a node of one core. |
| Forward calls in two hops, so that a node has few connections | Every call through the etcd API would cost about twice as much. Not built. |

The earlier entry turned down a common instant, since it would help only nodes that share a machine. The run with 3 ms between clocks suggests otherwise.
Its price is that the nodes of one machine all want a core at once, ten times a second. That was not measured.

## What still grows

- A node that forwards calls has a connection to each leader that it has used in two minutes. Among 300 the median node had 144 files after 8 s of that.
- Every node hears of every change of a route, and keeps them all.
- The first range's leader and the [gatherer](gathered-marks.md) have a connection from every node.

Pebble's scheduler and memberlist have tickers of their own, off the grid, which wake a node about 17 times a second.
