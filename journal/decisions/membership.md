# Membership: SWIM for liveness, neighbors for everything else

**The problem.** Every node needs each store's liveness, a few facts about it (zone, counts, load), and the whole
directory, with no master and at a cost to each node that does not grow with the cluster.

**The design.** memberlist decides only who answers. Its node metadata could carry the facts, but each change would be a
rumor repeated about 4 log N times, and 8,000 routes fit in no rumor. So facts and routes travel on steady connections:
each node picks three neighbors (the next store ID, and two by hash), and both ends send whatever changed in their tables
since the other's cursor. Among 1,000 IDs that gave at most 13 neighbors and 6 hops (`TestNeighborsMakeASmallWorld`).
A store reports its counts at most every N x 15 ms, so a node hears about 70 reports a second at any size.
Facts as memberlist metadata were not built or measured.

`BenchmarkScale`: whole clusters in one process on 6 cores, all started at once with one seed. Three runs, lowest to
highest, on a 32-core machine that others were loading heavily (load average 55-158):

| nodes | to form, s | a core's share for each node, idle | with every count changing | slowest of 20 routes to reach all, ms |
| --- | --- | --- | --- | --- |
| 10 | 0.2-0.3 | 0.32-0.43% | 0.55-0.72% | 27-44 |
| 100 | 2.6-3.4 | 0.16-0.19% | 0.37-0.41% | 43-91 |
| 300 | 8.4-26.9 | 0.13-0.15% | 0.44-0.46% | 126-581 |

A node keeps 23 goroutines and about 8 descriptors for this at each size. 1,000 nodes in that one process did not form:
they ran into its limit of 20,000 descriptors, at 167 nodes to a core, and the run was stopped after about a minute.
That size still has to be shown with real processes.

## What went wrong on the way (300 nodes, single runs)
1. **UDP had to prove itself.** Packets also went by TCP until the recipient said that it heard UDP, so a forming cluster
   opened some 30 connections a node (counted at 100 nodes), and 300 had not finished the benchmark after two minutes.
   Now a node asks for TCP after 3 s without a UDP packet: 35 s to form.
2. **A view was rebuilt too often,** and each refresh scanned all records: a quarter of the CPU. Paced by size: 20 s.
3. **Probing every 500 ms was my guess, and a bad one.** With the CPU saturated, about 3,200 false deaths were declared,
   each of which made more gossip. Probing every second, with fewer repeats of each rumor, cut that to 240. The price is
   that a death shows after 4-5 s. Elections do not wait for that, and `seam status` and repair no longer do (below).
4. **But then it took 147 s.** With fewer repeats a few nodes missed a rumor, and nothing mended that quickly: a live
   store stayed silent in their eyes, and could have turned dead. Now neighbors compare a hash of who is alive, and
   exchange their whole state if it differs after things have settled; and a node makes one such exchange at a time.
   8 s, and no false suspicion in that run.

## Missed heartbeats
Stores that share a range know of a death within a second, and SWIM after five. So a store's usage now lists the peers that it
has missed in the last 15 s. A store is silent once this node misses it, or two others do, and `node.dead-after` counts from
then. One witness is not enough, since a node that is cut off misses everybody. Dead still needs SWIM to agree, and the report
lapses, so that a few cut links cannot condemn a store that the rest can reach. The report travels with the other counts, at a
fifth of their pause: as urgent news, every false alarm in a busy cluster would have had every node rebuild its view and save it.

With 12 idle nodes and `node.dead-after=10s`, as `seam status` on one node saw a kill and two freezes:

| | silent after, s | dead after, s |
| --- | --- | --- |
| before | 5.6, 4.8, 6.8 | 15.7, 15.0, 16.9 |
| now | 0.3, 0.8, 0.9 | 10.5, 10.8, 11.0 |

A store that nobody is talking to is still found only by SWIM.

## What a returning zone says
At 300 servers, `seam status` called 1,745 ranges unavailable for one sample as a zone was healed. The drill `zone` reproduced that with 12 nodes: the nodes
that had never been away called up to **all 101** ranges unavailable, while no request failed. There were two causes, found one after the other.

| most ranges called unavailable, after a cut of | 3 s | 8 s | 14 s |
| --- | --- | --- | --- |
| before | 101 | 101 | 26 |
| a witness that was itself missed or lost counts only after 5 s | 0 | 0 | 27 |
| and a loss that only SWIM reports shows after 2 s | 0 | 0 | 0 |

The zone's stores had missed everybody else, and came back as many witnesses with that news. After a longer cut they also brought SWIM's rumors of the others' deaths, which
each refuted within 0.25 s. The same view steers placement and clients, so this was more than a wrong number. The price is that a dead store that nobody
was talking to shows as silent 2 s later; `node.dead-after` counts from the same moment as before. It has not been tried again at 300 servers.

A third cause showed once leaders went back to an idle node more quickly. A node that had been cut off led a range again before its gossip had caught up,
and that still said that it got nothing committed there. So one or two ranges were called unavailable for a moment, in about every other run. That trouble now names its term.

**One report was true.** In another run one range stayed unavailable for the whole cut, and a write to it took 2.8 s. A move within a zone has four voters for about 5 ms, two of
them in that zone, and the cut fell there. The 3 ranges that were unavailable at 300 servers were probably the same. Raft's joint consensus would close that gap, but R8, R12 and R19 all count a plain majority.

## Gone is derived, except when an operator says it
This was wrong, and lost writes. [identity.md](identity.md) tells what replaced it.

R19 stops waiting for a store that is gone, so a wrong "gone" matters. If "a new store took its address" were recorded
and gossiped, putting an old disk back would leave the running store condemned. It is worked out afresh in each view
instead: of the stores at one address the highest version holds it, and only a running store raises its version. A store
that merely moved to an address replaces nobody, so that shuffled addresses condemn no one. Nor does one that this run of
the node has never seen alive, since the saved records may come from an old copy of the disk ([the bug](../bugs/earlier.md)).

An operator's declaration is recorded, and final. The store's ranges may have gone on without writes that it holds as
committed, so peers refuse its connections, and when it learns why it sets its data aside.

## Founding once
`init` surveys every node that it can reach through seeds and through those who named it as a seed, then claims them in
order of store ID. Two founders who share any node cannot both finish, and cannot deadlock. Two who share none cannot be
told from two clusters.

### A wiped node that hears nothing
At first `init` waited 3 s for seeds and then went on. On a wiped node whose two peers were paused it founded a second
cluster, without a word; clients that reached that node got an empty store. From inside, that is very like the first
`init` of a cluster whose other nodes have not started, which people do, and which must work.

| rule | a first node started alone | a wiped node, peers paused or cut off | a wiped node, peers dead |
| --- | --- | --- | --- |
| go on after 3 s (before) | works | **second cluster** | **second cluster** |
| most seeds must answer | **needs `--force`** | refused | refused |
| leave a mark in shared memory, which outlasts a wipe | **fails if a test reuses a port and a path** | refused, unless rebooted | likewise |
| **most seeds must answer, if any is silent** | works | refused | **second cluster** |

Only the first and the last were built. The last asks the network why there was no answer. A closed port, a name that does
not exist, or a hang-up (as from a container's published port with nothing behind it) means that nothing runs there.
A timeout, no route or a failed handshake means that something might. While any seed is like that, more than half of the distinct
seeds, the node itself included, must say that they are in no cluster; `init` waits 8 s for that, and then names them and
suggests `--force`. When it does go on without a seed, it names that too.

What is left is a wiped node on which someone runs `init` while all its peers are down, or are hidden by something that rejects
connections. No rule that lets one node of three be started first can tell that apart. The two clusters never talk, so
nothing is overwritten: wiping the node again rejoins it, and loses what was written to it meanwhile.
