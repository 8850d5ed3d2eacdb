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
A session that is busy keeps the home that it has, so one that began before its node led the first range is no safer.

## Homes under load

Under load every node coordinates, and the others' homes had three replicas. This entry used to say that a lost one stops no payment, since it keeps only add locks. That holds only for a while.
Every later add to the account is deferred behind that lock (R62), and a range keeps about 130,000 of those. Among twelve nodes, two lost machines left three such locks on the fee account in one run, and two in another.
At 1,500 payments a second, the median rose from 18 to 40 ms in the first minute.

| option | |
| --- | --- |
| All homes in the first range | Every batch would pass through one log, which is what spreading is there to avoid. |
| Fold the deferred adds, and add the doubtful ones later | A read of the past would then show half of a transaction. |
| Advise five replicas for all | That is the advice from 30 machines on, and it takes two thirds more disk. |
| **A range that has decided batches with add locks for 10 s takes five replicas** | Chosen. It is one more reason in `takePolicy`, and nothing new is stored or sent. |

The objection above was that homes change by the second. They do not under load: a busy session keeps its home, even when another node comes to lead that. Among twelve nodes, twelve ranges grew.
A new leader sees the batches in the range's state, and so keeps the five. The range shrinks after eight times `range.merge-after` with no such batch.

With the change, two machines were destroyed 30 s into the load, in six runs. No payment on healthy keys failed afterwards, of 200,000 in each of three runs and 30,000 in each of the others.
Five runs left no lock on the fee account. **One left one.** Only eleven ranges had five replicas in it, so one home had not grown, and why was not traced. That an account stops at 130,000 is from the code: no run without the change was that long.
Nine earlier runs were lost to mistakes of the script, which took lost ranges for healthy ones or had no add locks in its first load.

**The cost** is two more copies of one range for each node, and of each Commit. Nine nodes on four crowded cores took 1,161 and 1,222 µs for a transfer with it, and 1,224 and 1,220 without, so it was lost in the noise.
A home counts as under-replicated while it grows, and does not merge. The first version also kept a node from leaving a cluster of five.

**What is left** is the first ten seconds and the time of the copies, also after a coordinator has restarted.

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

A transfer from the leaders' region had measured 19 ms on four crowded cores. On five quiet ones it took 9.9 to 10.3 ms in three runs, with no change to the code. Its three commits need 6 ms of round trips.
At 1,000 skewed transfers a second it took 14.0, 14.6 and 15.3 ms, since each then also waits for the round before.

A region that was away for 30 s, at `node.dead-after=5s`, cost no snapshot. Before, all 26 ranges were rebuilt and then moved back.
