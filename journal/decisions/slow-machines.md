# Machines that are slow but alive

Each store compares its waits for the network, the disk and a processor with those of the peers that it works with, and hands over its leaders if it is much slower.
Clients time the nodes for themselves, send follower reads past the slow ones, and hedge those that are overdue. A leader commits only what its own
disk has, so that a current read never waits for a sync.

## The problem

With one machine of nine impaired, the whole cluster had that machine's p99 for as long as the fault lasted (the table below). A store gossiped how long it kept a write
waiting, as a mean over 10 s, and was slow at four times the median and 20 ms. That missed nearly everything.

- **A store cannot see its own lateness.** What it sends may be late, and while it is stopped its clock does not run in any wait that it measures.
- **A mean hides a tail.** A starved process is quick nine times in ten.
- **Gossip is slow where it matters.** A report takes 4.5 s among 300 stores, and 45 s among 3,000.
- **Clients knew only dead and alive.** They gave a node 100 ms before they tried another.

## Who judges

| option | verdict |
| --- | --- |
| Keep the gossiped delay, and add the network to it | The time to react grows with the cluster. |
| Each leader compares its followers' acknowledgements | It sees the followers, but the one that must be judged is the leader. |
| Clients report to the nodes | They see exactly what matters. But etcd clients cannot, and one badly placed client could move every leader. |
| **Each store judges itself, from what its peers tell it** | A store has a few peers in a cluster of any size, and they are just the ones that could take its leaders. |

These were weighed by argument. In the simulator, with 300 nodes and a zone of 100 delayed by 12 ms, that zone led none of its 303 ranges after 3 s, and no other node was avoided.

## What is measured

Every 10 ms a store marks one batch to each peer. The peer's next batch says when that one was sent, plus how long it was held. So a round trip costs no message, and
every moment counts alike: timing each batch would drown a 40 ms stop in the thousand quick batches around it. Three times a second each store tells its peers what it saw
of them. A store's **network** wait is the best that any peer reports, since one slow peer or link makes no other store slow. Its **disk** wait is its log's syncs, and
its **CPU** wait is the time until a worker has dealt with what arrived. Each is a root mean square, which one wait in ten of 10 ms raises from 1 ms to 3.3.

A window is slow if one of the three is 1.5 times the peers' median and 1 ms more. Of two peers the slower counts, so at most one store of a range's three is slow for one cause.
After four slow windows of five, the store gives up an eighth of its leaders, and twice as many after each further one. A hash of the range and the store says which, so all its leaders
agree without counting. While it is avoided it goes on reporting the waits that it was avoided for. Otherwise the peer that took over a hot key would be found slow in its turn.

## Results

Nine servers of 4 cores and a driver, on separate rented machines, at 30,000 requests a second in 90 ranges. Each figure is the p99 of the median second, in ms, from 5 s
after the fault began until it ended, 10 to 85 s later. There was one run of each. The newer code also reads in one round trip, which is why its healthy reads are quicker.

| fault | 4c569aa: write, current read, follower read | now | seconds above the target at first | the worst later second's write p99 |
| --- | --- | --- | --- | --- |
| none | 6.4, 5.5, 3.6 | 6.6, 4.8, 4.5; later 7.9, 5.6, 5.1 | | 17; 22 |
| one machine sends 25 ms late | 54, 54, 27 | 7.3, 5.6, 5.1 | 3 | 9.9 |
| a whole zone does | 55, 55, 28 | 8.4, 5.5, 5.0 | 3 | 30 |
| one disk is capped at 200 operations a second | 94, 84, 4.5 | 7.5, 5.2, 4.6 | 3 | 26 |
| one machine has 40 busy loops | 19, 18, 14 | 6.8, 4.8, 4.1 | 4 | 45 |
| one process is stopped for 40 ms in every 100 | 37, 37, 35 | 6.8, 4.8, 4.5 | 3 | 9.4 |

The target was 1.5 times the healthy figure within 5 s. The median second meets it, and single seconds miss it, as they do with no fault. With a zone slow, a write has
only one quick follower, so any hiccup of that one costs the whole 25 ms. Follower reads were back within a second. Current reads never felt the slow disk: their p99
was 4 to 5 ms in the three seconds in which that of writes was 86 to 91. A node had its share again 13 to 25 s after it was mended.

Once in those eight minutes a node with no fault was avoided, for about 20 s. Whether its host was busy is not known.

### Uneven machines

Four of the nine were given 3, 4, 6 and 10 busy loops. One run each:

| | write p99 | current read p99 | follower read p99 | avoided |
| --- | --- | --- | --- | --- |
| 4c569aa | 25.8 | 22.5 | 19.0 | |
| the clients' part alone, with reads in one round trip | 22.1 | 14.9 | 6.9 | none |
| slow at 2 times the peers and 1.5 ms more | 16.0 | 11.2 | 7.7 | 2 |
| slow at 1.5 times and 0.75 ms more | 13.4 | 9.8 | 7.0 | 3 |

The margin was then set to 1 ms, to leave alone a machine that is only somewhat slower. Two bare round trips and an fsync had a p99 of 6.5, 18 and 27 ms from the three machines on which
that probe ran, so the floor of a machine taken at random is not known for this fleet. None of this has been run on 300 real servers.

### What it costs

Three nodes of 4 cores on one quiet machine, alternating, with a factor of 2. No node was avoided.

| | before | after |
| --- | --- | --- |
| write p99 at 175,000 requests a second | 311, 7.4, 9.3 ms | 7.8, 7.3, 6.8 |
| the nodes' CPU in that run, with the loading | 143, 112, 116 s | 116, 112, 111 |
| requests a second at the peak | 611,000; 647,000; 647,000 | 641,000; 637,000; 631,000 |
| follower reads answered by a follower | over 99.9% | 98.4 to 99.9% |

With the final factor of 1.5, on nodes of 2 cores of a shared machine, alternating with `node.slow-factor=0`: the peak was 223,000, 240,000 and 238,000 against 224,000, 239,000 and 244,000, and its write p99
77, 74 and 61 ms against 83, 73 and 93. In two of those three runs, the node at which the queue gathered was avoided, and gave up an eighth of its leaders.

## Clients

A client times one follower read in 10 ms on each connection, into an average that rises eight times as fast as it falls. It passes over a node at twice the best of the range's
replicas and 1 ms more, and pings it meanwhile. A read that has waited for one and a half times that average is sent to the next replica too. Twenty reads earn one hedge, so hedging adds at most 5% to an overload.

Only follower reads of one key are hedged. A current read has one leader to ask, and [its witness](current-reads.md) has a second of its own.

## A current read and the disk

A current read waits until the leader has applied all that is committed, and a leader applies only what its own log has synced. So when both followers were quicker,
every read waited for the leader's disk. Applying before the sync would also free the writes, but would let the engine run ahead of the log, which start-up and R21 rely on not happening.
Committing only up to the leader's own sync is one comparison, and delays no write: none was answered before it was applied.

## Wrong guesses

- **A node that has been quick for 5 s has recovered.** A starved machine is quick when it has nothing to lead, since the kernel favors a process that sleeps. It got leaders back after 7 s,
  and lost them again 3 s later. Now any two slow windows in 6 s keep it avoided, and it must be well for 10 s.
- **The same for clients.** Pings found the idle starved node quick, reads came back, and their p99 was 7 to 9 ms against 4.5. An avoided node now says so in its responses. That ranks it below
  the other replicas, but above any that the client itself finds slow, so a client in a distant zone still reads locally.
- **Giving up leaders in steps is enough to tell a busy node from a slow one.** At a cluster's peak the queue gathers at one node, which had 22 ms against its peers' 9.5, and gave up every leader.
  The factor now grows once the peers' own work waits for over 2.5 ms. On a noisy machine at the peak, a node was still avoided in two runs of three, but kept most of its leaders.
- **An avoided store may hand over to another that is avoided but twice as quick.** On 48 servers, the two that were left of an overloaded copyset passed all their leaders
  to and fro, each quick while it led nothing. A range now goes to an avoided store only if a hash favors that one, so they end with half each. That has been tested only in placement.

## A slow learner held up a split

The simulator found, in one seed of 6,000, a range that could not split for 30 s. The only store of a third zone was about a second away, and kept falling silent. Its learner got
nowhere, a range with a learner does not split, and the 20 s after which a learner is given up on began again with the offer of a snapshot. It would then have been added again at once.
A split that waits now has it given up on after 4 s, and goes before the next attempt. The seed's story has shifted since, but [on the older code](../reviews/changed-fault-tests.md#seeds-whose-stories-shifted) the fix alone cures it.

## What is left

- A node that leads a bulk load alone is found slow, and is avoided for 10 s or more afterwards. That harms little, but status reports it.
- On 48 servers at their peak, with one of them dead, 15 were avoided at once; at a quarter of that load, one or two. A store that is the bottleneck because it has too much to do
  cannot always be told from a slow one. Whether avoiding it helps or harms there was not measured.
- If two of a range's three stores are slow in the same way, neither is avoided, and no replica moves. Its writes need one of them anyway.
- A link that is slow only between a node and its clients moves no leader. Nor does a disk that reads slowly and syncs quickly.
- Links that carry under about 25 batches a second need a margin of 12 ms, since they give few samples.
- An etcd client that is connected to the slow node stays with it.
