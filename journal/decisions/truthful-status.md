# How one node knows why any range cannot serve

Each store watches its own replicas, and gossips what has ailed them for two seconds. Any node judges the whole cluster from that, its
directory and who is up, without asking another. So `seam status`, the metrics, `/readyz` and the console all give one account, with reasons.

## The problem

Status counted a range as available if most of its voters answered gossip. It said "0 unavailable" while every read failed: when a rebooted node
waited for a store outside the range, when a firewall let only gossip through, and when no live node had heard of the range at all. It showed leaders
on dead nodes, and said nothing of three replicas in one zone.

## The options

| | why not, or why |
| --- | --- |
| Have the command ask every node, as `range list` does | It waits for the very nodes that hang. Metrics cannot do it at each scrape of 1,000 nodes, so there would be two accounts. |
| Gossip a count of troubled replicas | Three stores' counts cannot be added up without knowing which ranges they mean. |
| Gossip which ranges are well | That changes with every split, in a cluster that has nothing to report. |
| **Gossip the IDs of troubled ranges, by reason** | Chosen. A healthy cluster sends nothing. All the lists together are at most a few IDs for each replica, so they need no cap. |

A symptom becomes a trouble after two seconds without progress, since elections, merges and bursts of writes all show them in passing. Judging 8,000 ranges
on 1,000 nodes, a third of them down, took 7.6 ms on a busy machine (`BenchmarkJudge`). `/readyz` reuses its last judgment for a hundred times as long as that took.

`/readyz` does not fail because some range is unavailable: every node would fail at once, and take the other ranges out of service. It fails if no range
can serve, or none of the node's own, which is what a node that is cut off sees.

## How it is tested

`TestStatusTellsTheTruth` breaks a simulated cluster in up to four lasting ways, and compares each range's status with whether it takes a write. It found a
wrong guess at seed 166: that a leader which is not live has been replaced, so its reports can be ignored. With its log hung and another voter rebooted, it cannot be. Its first form probed through the simulated client, which at seed 1413 [kept to a paused leader for 15 s](../reviews/changed-fault-tests.md#teststatustellsthetruth-and-seed-1413); it now asks every node directly. Over 1,500 seeds status then agreed with all 7,500 ranges, of which 2,527 could not serve.

Every storm on real processes reads the whole workload's span twice a second. It fails if, for eight seconds, a node says that all is well while that read
fails, or all nodes say otherwise while it succeeds.
