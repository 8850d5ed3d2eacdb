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
