# What else a lost range or region stops

[Farewells and the early drop](farewells.md) keep ranges from stopping. This entry is about the ranges that stop all the same, and about distance.

## The first range

It holds the settings and the pins, and hands out range IDs. With two of twelve nodes destroyed, its loss stopped all of those, and the collection of history. It now takes five replicas by itself.

- **Only staying machines count.** With dead ones counted, a cluster of five with one dead would be under-replicated until an operator acted. For the same reason, a node may be removed from five.
- **Five must cost no zone.** On machines that lie 3, 1 and 1 in three zones, five replicas would stop with the first zone, which three outlast.
- **It is not cut down to the system records.** That would add a range to every such cluster. The price is that it has some users' keys, and does not merge with a neighbor of three.
- A wrong guess: I took it for invisible to the other ranges. But it gave the nodes of a distant region a near fellow, so they no longer counted as slow, and led 5 of 13 ranges with no policy. A store's round trip is now that to another zone.

Many tests choose which three of five machines vote. They set `replicas.first=3`.

## Decisions of transactions

A session whose home is lost keeps its keys locked, and at light load one coordinator holds the fee account exclusively. At 0.3, 100 of 100 payments on healthy keys then failed, in one run of three.

| option | why not |
| --- | --- |
| A home in a range of five that the coordinator need not lead | Each batch would take one more round trip, and recovery assumes that the coordinator leads it. |
| Five replicas for whichever range is a home | Homes change by the second, and each change would move data. |
| Add locks at every load | They take 1.6 times the CPU at 5,000 payments a second. |
| **The first range's leader coordinates, and keeps its home there** | Chosen. It is an order of preference, on which no answer depends. |

With the coordinator among two destroyed nodes, payments went on in three runs of three. The coordinator now changes whenever that range's leader does.
Under load the other coordinators still have homes of three. A lost one keeps only add locks, which stop no payment but do stop an exact read of those accounts.
A session that is busy keeps the home that it has, so one that began before its node led the first range is no safer.

## When a node may stop

`/readyz` cannot say it. If one node's death made its fellows unready, a balancer would send their clients away. So `seam node may-stop` asks, and only the node's own ranges.
I considered a wait inside the node, on SIGTERM, which needs no hook. But when a whole cluster stops, the last nodes would then wait in vain. The hooks of pods that stop together all ask before any has gone.

Removing a node still needs every range to confirm. A removed store is left out of surveys, so that needs more than its own word of what it holds.

## A distant zone

A store was avoided if its round trips were long beside its peers', so `--leader-zone` moved no leader to a region 30 ms away.

| option | why not |
| --- | --- |
| Compare round trips only within a zone | A store's fellows are nearly all in other zones. And with no policy, leaders would then go to the distant region. |
| Ignore the network in the leaders' zone | A zone whose network has turned slow would keep its leaders. |
| **Avoid it as before, and excuse it in its own zone while its round trips are near the shortest that it has had** | Chosen. |

Leaders now reach the distant region in 1.3 s. A node that starts with a slow link passes for far. Status still calls a distant node avoided.

A region that was away for 30 s, at `node.dead-after=5s`, cost no snapshot. Before, all 26 ranges were rebuilt and then moved back.
