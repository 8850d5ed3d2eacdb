# Writes resume after a node is lost

The targets are 0.5 s after a kill and 1 s after a node falls silent. The runs here had 2,000 ranges and 30,000 ops/s, with three nodes and the driver on four crowded cores.
Each run lost three nodes in turn, 8 s apart. [performance.md](../../docs/performance.md#a-node-is-lost) has the figures from a quiet machine.

## A kill

Most ranges had a leader after 0.25 s, but in about half of the kills a few took 0.7 to 1.5 s.

Wrong guesses came first. The slow calls had often failed no attempt, and their ranges' IDs were all odd or all even, which looked like one stalled worker. Data in memory did not help.
In fact a follower holds a request while its range has no leader, and the ID's parity decides which survivor campaigns first.

A trace of the elections showed the cause. One survivor often learns of the death 50 ms after the other, since its first new dial meets the dying listener. The campaigns are staggered by 60 ms. So in half of
the ranges both began together, in about 3% their pre-votes crossed, each granted the other's, and each voted for itself. A split vote costs 0.5 s or more.

| option | |
| --- | --- |
| a longer stagger | It moves the collision to another delay, and slows every range whose first voter is behind. Not tried. |
| a shorter pause between dials | It narrows one cause of the skew, but not a busy node's. Not tried. |
| **one of the two gives way** | A replica that grants a pre-vote during its own first one, to a rival with a higher ID, drops its own. Dropping a pre-vote is always safe. |

| the longest write of a run, in ms | |
| --- | --- |
| before | 741, 765, 638, 694, 702, 804 |
| after | 248, 184, 267 |

With 8,000 ranges and 330,000 ops/s on the quiet machine, the longest write took 0.82 s. That was not traced. There are four times as many elections, and a process
of several gigabytes [is slow to close its port](round-trips.md#a-kill) as it dies.

## Silence

The longest write took 1.00 to 1.03 s. The survivors give up on a peer after 0.85 s, the elections take 0.1 s, and the client's next scout comes within 75 ms. The client itself gives up on the connection after 0.5 s, so it is not in the way.

With 8,000 ranges and 330,000 ops/s it took 1.25 s. A node that was itself frozen a few seconds before grants its peers [slack](overload.md), and then it took 1.5 s.

The timeout of 800 ms was left alone. A cut link must find its relay within it, and a healthy echo can be 375 ms old.

## A busy link gets no longer than an idle one

An idle link's last echo is about 200 ms old when its peer freezes, so the timeout of 800 ms ran out 600 ms later. A busy link's echo is fresh. It got all 800, and the wait for the next tick.

| option | |
| --- | --- |
| give up on any link that has carried nothing for 600 ms | An idle link then no longer outlasted an outage of 600 ms, and `TestDelaysEarnSlackForAWhile` failed. |
| a timeout of 250 ms, which would also cover a kill | It would depose leaders that a busy host holds up. Not built. |
| a thread or a process that keeps a socket, and closes it before the memory is freed | It needs C or assembly, and a connection more for each peer. Not built: huge pages are freed quickly enough. |
| **600 ms on a busy link only, and a timer for that moment** | Slack is added to it as before. Both survivors now give up together. |

A dial that meets the dying listener is also repeated at once, and not after 50 ms. Three hang-ups make a refusal, so a proxy gets as long as it did.

One run had 8,000 ranges and 25,000 ops/s, with three nodes and the driver on four shared cores, before that last change.

| | noticed after | the longest write |
| --- | --- | --- |
| frozen | 600 ms | 891 ms |
| killed, with 2.8 GB, of which 2.3 in huge pages | 147 ms, of which 100 until the process was gone | not kept apart; that second's p99 was 223 ms |

On the quiet machine, at 330,000 ops/s, the longest write went from 1,105 ms to 233, 386 and 341 after a kill, and from 1,147 to 858, 817 and 845 after a freeze.
The earlier runs were on a busier host, and much else changed between. Most of a kill's gain is probably from huge pages, which was not measured apart. With 60 million accounts one kill took 711 ms.

The scenarios `overload` and `overload-starved` had no failover on two cores. Both failed there since the driver could not offer its load, and the second also served 66% of its peak, where 70 is asked.
