# A lost zone among idle ranges

## The problem

[On 303 servers with 518,000 ranges](../runs/half-a-million-ranges.md#the-faults), 253,000 requests failed after a zone was cut off for 15 s, most of them once it was back. With 8,700 ranges none had.

It shows on one machine. 30 nodes in three zones shared five cores, with 60,000 ranges, of which 300 took 6,000 reads and writes a second. That filled about four of the cores. A zone was cut off for 15 s.
Four things grew with the idle ranges:

| what | its cost | now |
| --- | --- | --- |
| Each store gossiped the ID of every ailing range, at each new version of its facts. | 130 MB/s, and 11% of the CPU with the judging | It names 32 for each ailment, and counts the rest by their voters. |
| Every idle range of the zone held an election, and later gave its leader back. | 39,000 elections | An idle range waits for the store to return. |
| Every node learned each of those, and new neighbors then differed in most parts of their directories. | a fifth of the CPU | Only its own stores learn who leads an idle range. |
| Until all was calm, each leader looked at its range every second. | 8% of the CPU | An idle range heeds a silent store or uneven leaders ten times less often. |

## What a store says

Status needs to know in which ranges two stores' troubles meet, which is why [it had IDs](truthful-status.md).

| option | verdict |
| --- | --- |
| A count for each store, and a few IDs. | Beside a dead store, it cannot tell whether the counted ranges are that store's. |
| Spans of keys, or a Bloom filter. | Ailing ranges alternate with sound ones, and a small filter is soon full. |
| Leave out what a silent store explains. | A restart has as many troubles, and no silent store. |
| **A count for each set of voters, which one named range stands for.** | Chosen. A store is in few such sets. The count is believed for as long as that range's report is, so a deposed leader's ends with its term. |

Status takes the worst case: the counts of one set of voters are of the same ranges. So it can call too many unavailable, if two stores each have over 32 ailing ranges that are not the same.
A cluster at version 4 sends whole lists, since 0.4 would count too few. `may-stop`, drains and repair never read these lists.

## When an idle range elects

| option | verdict |
| --- | --- |
| Spread the elections by the cluster's ranges. | By estimate, half of them would still fall within a cut of 15 s, since each follower draws a turn. Each would need a transfer back. |
| Elect only for a caller. | Repair, expiry and the collection of history need a leader. |
| **Wait 30 s, and then take a turn within 60 s.** | Chosen, on a store with over 1,000 replicas. It ends before `node.dead-after`. |

A range is idle if it has had no request and no split for 10 s, and has no lock, doubt or change under way. Its first caller then waits for an election, which takes up to about 0.1 s.
A reader of [floors](idle-ranges.md) asks no range, and needs all their leaders. So its question makes the ranges of its span take their turns within 100 µs for each replica, and so does a list of the ranges.

## Who learns of it

Beyond 10,000 ranges, and from version 5, a new leader of an idle range takes the old route's place in the directory's history. So it is no news, and a descriptor that has yet to be sent still is.
Neighbors compare such directories by their descriptors alone. The other nodes may name a former leader for good, which costs a new client one redirect. Three things had relied on them:

- Status took a leader's word only if the directory named it. It now goes by the term too, and counts a node's leaders by its own account.
- A range that would merge asked its neighbor's leader. It now asks all the voters, unless it has a replica of that range.
- A new client was sent to a silent node. A node now leaves out such a leader.

The option that lost was to gossip idle leaders slowly. That keeps the work at nodes times ranges, and status would still need to do without them meanwhile.

## Telling the replicas

Each change in a peer queued a visit to every replica, and a zone takes a dozen of a store's peers with it. After the changes above that was the largest cost of a return, at 60 ms for each node.
Among many replicas, the changes that come while visits are waiting now share one. A range that a caller asks looks at its leader's store itself, and does not wait for its visit.

## Measured

These are single runs on the 30 nodes, with their data in memory. The machine's other half was overloaded. Each row adds to the last, and no request failed in any.
A p99 is that of the worst second, in ms. The cut itself costs one or two seconds with a p99 of about 900, at any size, which is the time to notice it.

| | ranges | while cut off: p99; MB/s | the 10 s after: p99; MB/s | later: p99 | seconds with a p99 over 200, of 38 | elections |
| --- | --- | --- | --- | --- | --- | --- |
| before | 8,000 | 868; 16 | 102; 27 | 37 | 2 | 6,100 |
| before | 60,000 | 2,776; 80 | 1,714; 179 | 1,654 | 20 | 38,700 |
| troubles are abridged | 60,000 | 3,055; 22 | 930; 46 | 232 | 17 | over 31,600 |
| idle ranges wait, and their leaders are hidden | 60,000 | 881; 8 | 936; 17 | 48 | 4 | 2,400 |
| the same | 8,000 | 954; 9 | 180; 20 | 35 | 2 | 6,100 |
| the same, beside a feed of all the idle ranges | 60,000 | 877; 11 | 953; 22 | 77 | 5 | 35,000 |
| visits are shared; no feed | 60,000 | 816; 9 | 599; 17 | 52 | 4 | 3,300 |

The load alone is 9 MB/s. Waiting and hiding were not timed apart, but the feed undoes the waiting, and so shows the hiding by itself.

**A return still costs more among 60,000:** three slow seconds, against none. Each store exchanges a heartbeat for each of its ranges, which is about 0.1 s of CPU. That grows with a store's replicas, and not with the cluster.

**A zone that restarts is not solved.** With its ten nodes killed and started 15 s later on the same five cores, the old build had a p99 of up to 5.1 s, and still 2.8 s when the run ended. The new one was calm while they were away, and again 15 s after their start, but the p99 reached 6.3 s in between.
Each of them must learn the whole directory, and its ranges need elections. The other nodes also spent a tenth of their CPU on learning routes. By reading, a node hides no leader until its directory has grown, and sends its own routes before that.
The next step is for a node to remember that its directory was vast, and for a neighbor not to pass on leaders that came with a comparison.

## A freeze of one of three nodes

My guess was that ranges whose callers wait could go first there too. **It gained nothing**, since all the ranges of the main job are in use. With 8,200 ranges, 150,000 ops/s and nodes of four cores, the longest write of six freezes took 1,445 ms before the last changes, and 1,432 after.

A trace showed the silence noticed after 0.6 s, and 3,000 elections in 0.15 to 0.4 s. The worst freeze is the last. A node that has stalled twice is avoided, so by then one node leads everything, and its loss needs 8,000 elections.
Both survivors, being avoided, also held their campaigns back by 120 ms, which they no longer do. Those elections now end about 0.95 s after the freeze. The other 0.5 s pass while two nodes work off a second's requests, and were not traced further.
