# Detours, and what a restart still costs

## The problem

At 550,000 ops/s, a restart was followed by a minute of overload, and [nobody knew why](../runs/final-figures.md). The nodes had cores to spare. A trial build that counted what the client did showed this:

1. A node that was catching up set `avoid` in its answers. That was meant for follower reads.
2. The client took it for a drain, and sent each write and current read of that node's leaders to another node first, to be refused. There were 123,000 such detours a second.
3. The lagging node led nothing, so it looked quick, and was given leaders by any store that waited 1 ms longer.
4. The other two then fell behind as well, and every leader was avoided. The driver went from 5.4 to 7.7 of its 8 cores, and lagged by seconds.

[The earlier attempts](../bugs/bug-restart-near-the-peak.md) all looked for the cause on the nodes.

## The changes, each by itself

The figures are for three nodes of 8 cores, 8,000 ranges and 550,000 ops/s. Latencies are in ms, and "waited" is the seconds that the processors waited for the machine's host. A run that waited over 100 s judges nothing.

| change | without | with | |
| --- | --- | --- | --- |
| A lagging node says that it is slow, and not that it is to be avoided. | 559,342 failed; write p99 10,000 | none failed; 1,081 | A trial build, 40 million accounts, one run each (waited 8 and 24). |
| That, and a lagging store relieves only a leader that waits 50 ms longer. | write p99 133, 80 and 3,314; 79,939 failed in the last | 102, 52 and 79; none failed | The same change on 0ef29376, 10 million accounts, in turns (waited 2 to 7). |
| The job runs with the default `log.max-entries`, and not 1,000. | 141 snapshots; ready after 24 s | 6; 13 s | A trial build, one run each (waited 26 and 7). [Two later pairs](#runs-on-a-starved-host) were starved. |
| Calls go straight to a draining node while it is busy leading. | 50,000 to 74,000 detours in the drain's worst second | In a test, 1,000 writes take 1,000 attempts and not 2,000. | The gain in latency was not measured. |
| No leaders are shed onto busy peers for a wait under 10 ms. | Healthy nodes shed in three runs. | | It was not measured apart. |
| A store that leads nothing is not judged while it catches up. | It was [avoided for 10 s more](coming-back.md). | | It was not measured apart. |
| A store that sheds an eighth of its ranges takes its share of the rest in a drain. | The other two led 5,700 and 2,600. | In a test, it takes 35 to 50%. | It was seen once. |

**Why a draining node is asked past at all.** Once it has stopped or is paused, a call that goes to it by an old route waits for 100 ms or more. So the client still takes the detour, unless the node has served eight calls as a leader in the last 25 ms.
The node could instead set `avoid` only once it leads nothing, but a client with little traffic might not hear that before the node had gone. The client's rule also covers nodes of 0.3, which still set `avoid` while they lag.

**Why the 10 ms depends on the peers.** A flat floor would undo [what avoiding gains on uneven machines](slow-machines.md#uneven-machines), where the waits are a few milliseconds and the peers are idle. So the floor is eight times the wait of the peers' own work, up to 10 ms.

## What the p99 waits for now

A trial build logged each round of over 5 ms, with the time of each of its parts. It had all the changes above, and 10 million accounts. One node was drained, stopped, and started 5 s later. Each column is one run, and neither failed a request.

| the write p99 of each second | in memory, which is unsafe (waited 4) | on the disk (waited 99) |
| --- | --- | --- |
| three nodes | 4 to 39 | 13 to 45 |
| the drain | 8 to 45 | 26 to 63 |
| the node is away | 6 to 50 | 12 to 68 |
| it catches up | **45, 153, 119, 88**, and then 16 to 22 | **44 to 285**, for 20 s |
| it takes leaders back | 8 to 23 | |
| seconds from its start until it was ready | 11.7 | 25.4 |

**While the node catches up, the p99 waits for the other two nodes' workers.** With one node away they use 7.0 of their 8 cores. The return adds a second follower to write to, and the old entries to read.

- Reading old entries took 0.65 of a core on each, all of it on the four workers, and mostly in system calls. Memory takes two calls for an entry where a disk takes one.
- The workers' rounds went from about 1 ms to 30 or 70. Only 5 to 10% of those rounds was the reading. The rest was ordinary work, in the larger batches that a saturated worker gets.
- The driver kept up. Its own lag had a p99 of 1 to 10 ms, and once 17.
- On the disk, the returning node's writes also took the others' syncs from 1.5 ms to between 4 and 9.

A node took 2.7 s to start, of which reading the logs was 1.0 and loading the replicas 0.8. It took 1.9 s to stop on the disk, and 4.8 in memory.

**A wrong guess.** I expected one long step on the leaders at the return, such as the visit to every replica. Those visits took 28 ms in all, in one second. A model with nodes of one core showed no long round at all.

**What to try next.**

- Slowing the catch-up will not do by itself. If ranges are written at a rate W and replayed one after another at R, a node that was away for t is behind for t × e^(W/R). At half the write rate that is seven times its absence.
- So an old entry must cost less. A leader could read its log's segments in order, once for all its ranges and off the workers, where it now makes a system call for each entry.
- The two nodes need room. Each microsecond taken off an op gives them about a fifth of a core each.

## With one sync, and spares that are kept

Two changes to the log bear on a restart:

- A start used to delete the log's spare files, and then filled new ones with zeros while it caught up. It now keeps them. That was not measured by itself.
- An old entry takes one system call, and not two. In `BenchmarkCatchUp` that is 2.0 to 2.3 µs against 2.6 to 4.7, on crowded cores.

These two runs had those, [one sync](last-write.md), value files and 8 million accounts. They lasted 36 s, and the whole series of eight runs waited 37 s for the host. No request failed.

| the write p99 of each second | first run | second run |
| --- | --- | --- |
| three nodes, and the drain | 7 to 26 | 9 to 19 |
| the node is away | 7 to 27 | 9 to 37 |
| it catches up | **75, 26, 26, 25**, 13 | **20, 27, 24, 20**, 13 |
| it takes leaders back | 9 to 39 | 9 to 43 |
| the whole run, with its cold first seconds | 32 | 64 |

Outside the catch-up, all but two seconds with a p99 over 20 ms had a collection on some node. While the node catches up, a leader's workers spend 0.4 of a core on old entries, and three quarters of that is the system call.
Their longest waits rise from 4 ms to about 10, and a sync from 1 ms to 2. The returned node's workers spend half of their time on lookups, with empty caches.
So the catch-up still misses the p99, for about four seconds. Reading old entries off the workers is the next thing to try.

## Runs on a starved host

These had 10 million accounts, one restart, and a sync's usual time was 2 to 280 ms. They judge nothing.

| build | waited | what happened |
| --- | --- | --- |
| 0ef29376, with a pause too | 365 | 1,399,806 requests failed, and the restart was refused because the paused node was still behind. |
| a trial build with no detours, no shedding and `log.max-entries=1000` | 200 | None failed. The write p99 was 108, and the node was ready after 21 s. |
| that, with long logs | 157 | None failed; 584; 26 s. Syncs took up to 319 ms. |
| that, with one sync for a write and no recovery | 104 | None failed; 114; 18 s. |
| all but the last change above | 408, 180 | The worst seconds up to the 37th had a write p99 of 304 and 2,626. |
| the first, second and fourth changes, with `log.max-entries=1000` | 217 | The worst second had 2,544. |
| those three, with long logs | 213 | The disk stopped for seconds on all three nodes, and requests ran out of their 10 s. |

[The figures of the whole job](../runs/after-the-detours.md) are apart.
