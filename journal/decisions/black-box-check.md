# Checking the promises from outside

**The problem.** The simulator shares its authors' idea of what can go wrong, and never runs the real sockets, processes
or clients. The promises needed a check written from the promises alone. It was written without reading the
implementation, and before the first cluster ran. [docs/promises.md](../../docs/promises.md) says what it covers.

## Linearizability is not enough

Porcupine knows nothing of a read at T, and a whole-keyspace model with scans cannot be split by key. But every answer
carries a timestamp, and no value is written twice. So the judge sorts each key's versions into a timeline, and holds each
read at T to it by binary search. A scan is one snapshot exactly if each key that it covers, present or not, is right at its
timestamp, so scans split by key too. The timeline comes from the whole history, which is what catches a read answered
before a write with a lower timestamp was acknowledged. Porcupine then adds real time, for each key, and is told the
timestamps, which leaves it little to search: 78,000 operations were judged in 0.4 s on 4 cores.

## Unknown outcomes

The usual treatment, an operation that never returns, doubles porcupine's search for each. It was not tried, since a run has
hundreds. Instead:

- **Puts.** Every write asks for the previous value, so an applied put is always seen by someone. One that was seen gets
  its timestamp from the sighting. One that was not is dropped.
- **Adds.** Amounts are random 50-bit numbers, so the gap between two known totals names the adds in it. A second
  application or a loss is a gap that no unused adds explain. The search is exponential, so the workload leaves a counter
  after 8 unknown outcomes, and the judge fails as `undecided` beyond 22.
- **Deletes** leave nothing to see, and a span delete reports only a bound on its timestamp. In the timeline, each version
  seen gone is matched to a delete of its own. In porcupine, an unknown delete is a token, spent when a step needs the key
  absent. The cost is that each can excuse one lost write, so many keys are never deleted.

## Network faults without privileges

Namespaces and nftables drop real packets, but need root and packages, and `make test` may need only Go. A proxy at each
advertised address needs neither, but does not know who is calling. It finds out: a datagram's source port is its sender's
listening port, and a stream's socket is looked up in the kernel and then among the nodes' open files. A cut stream holds its
bytes and delivers them on healing, as TCP does, so nodes get very old messages too. What is lost is realism below TCP: a
dial to a cut-off or dead node connects, and then stalls or closes. Only the proxy was built.

Finding the caller went wrong twice, and both times it looked like a bug in Seam: nodes saw each other flap, and never
recovered. The first version read `/proc/net/tcp` for each connection. That lists every socket of the machine, and took 7 ms
when tried idle; at 75,000 lines it took 220 ms, dials timed out and were repeated, and the proxy ran to 20,000 open files.
The second asked `sock_diag` for the one socket, but still read every node's open files for each connection, and collapsed
the same way with seven nodes on a machine at a load of 140. Now a caller is identified only while a network fault is in
force, and connections share one census. The same seven-node run then passed, with about 220 files open.

## Does the check itself work?

- 1,000 histories of a correct in-memory model, with overlapping operations and late, unanswered writes, pass. About fifty
  hand-made corruptions each fail the check meant for them.
- The workload's etcd half ran for 30 s against three nodes of etcd 3.4.23, each killed and paused in turn: 78,262
  operations, 372 of unknown outcome, no violation. With current reads secretly made serializable, the same run failed
  `linearizable` on 75 keys and `snapshot` 44 times. This was a one-off, and is not in the tests.
- A real Seam cluster whose three disks are all rolled back fails `durable` for each lost write.
- One scenario was wrong. `fold` required that no boundary remain in the emptied span, but when the busy neighbors on both
  sides absorb the emptied ranges, their common boundary rightly stays there. It now counts the ranges that lie wholly in the
  span, and allows one, as it did before.

## First results

All on one shared 32-core machine whose load was between 30 and 200, through the proxies, so the times are upper bounds.
Storms on 3, 4, 5 and 7 nodes, about 40 minutes and 2.6 million operations with 22,000 merges and 5,700 subsumptions, gave no
wrong answer, lost write or crash. One of them ran nodes built with the race detector. The scenarios at full size:

| scenario | result |
| --- | --- |
| `load` | 1,000,000 keys in 473 ranges in 106 s, with a kill, a pause and a restart of all five nodes |
| `snapshot` | a node that missed 200,000 keys was whole in 3.5 s, by 16 snapshots |
| `fold` | 2,000 emptied ranges merged in 9.3 s |
| `fold-one-down` | in 12.2 s; the node was whole 4.1 s after its start, by 2 snapshots that subsumed 1,999 replicas, and answered 426 scans of the span exactly and refused 2,003 |
| `failover` | all of 2,000 ranges took a write 0.9-1.1 s after a kill, and 1.0-2.4 s after a freeze (three of each) |
| `restart` | 0.6 s for two of three, 0.5 s for a rebooted cluster |
| `forgetful`, all three | nothing answered for 30 s; writes 0.8-1.7 s after B's return |
| `merge-pause`, three times | **The 100 ms limit is not shown.** The longest write during 200 merges took 200, 748 and 105 ms, and between merges 214, 135 and 64 ms; p99 was 67, 53 and 9 ms, against 53, 32 and 10. It needs a quiet machine. |

One thing is unexplained. In one `restart`, while the second proxy was collapsing, a returned node refused reads at recent
timestamps for over 30 s, more than 45 s after its start. 135 more runs, three to twelve at once on one core, did not
repeat it.

## Later results

Each was run once, from a clean copy of its commit, by someone who did not write Seam, but for the one fix below, and added only the scenarios
`wide` and `large-values` to the check. The machine had 32 cores, shared with other work (load average about 50 to 90). The storms dealt every fault, and ended with 0 bytes staged.
The programs at 70921b3 and 0366b07 are the same, and d007b38 differs only in that fix.

| commit | run | seed | operations | merges | snapshots | subsumptions | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0366b07 | 5 nodes, 25 minutes | 888971309 | 3,567,715 | 18,612 | 16,945 | 3,080 | every check held |
| d007b38 | 3 nodes, 10 minutes | 807251576 | 1,256,803 | 6,748 | 4,297 | 2,669 | every check held |
| 70921b3 | 3 nodes built with the race detector, 3 minutes, on a machine of their own | 858796618 | 178,951 | 1,338 | 678 | 520 | every check held |

Eight earlier storms passed too: two of 30 minutes, at 386c5dc and 45576ac, and one with TLS, at 8329597.

At 0366b07, on three cores each, 11 of the 12 scenarios passed, and 24 of the 25 drills that are not about overload. **Two failed,** neither by a wrong answer:

- **Scenario `wide`** failed `sufficient`: 45 of 142 wide scans were answered within their 4 s, and it needs 50 through each API. Its 27 nodes were
  too many for three cores, where a get of one key took 0.2 s. It was not run again. While it was being written it had passed once, with larger ranges and `--rate 400`.
- **Drill `sleepers`** counted 90 hand-overs after a node's return, and allows 85. That was [wasteful balancing](placement.md#leaders-that-are-due-elsewhere),
  which d007b38 fixes. On starved cores it then passed five runs of six; the other had 3 elections too many after a freeze, for a reason not known.
  Eight other drills that move leaders and replicas passed again at d007b38.

At ec0c6ba, on 16 cores of a machine that ran only one other drill, `wide`, `sleepers` and the six overload drills were each run once, and passed.

| run | measured |
| --- | --- |
| `forgetful`, `forgetful-reboot`, `forgetful-wiped` | In 30 s each, the forgetful majority answered no write or current read. Healed, it took writes within 0.3 s. |
| `fold`; `fold-one-down` | 2,000 emptied ranges merged in 9 s; in 12 s. Meanwhile the longest write took 439 ms; 410. |
| `merge-pause` | The longest write to a merging range took 26 ms. On starved cores, at c285886, it had taken 237. |
| `failover` | All 2,000 ranges took writes within 0.84 s of a kill, and 1.46 s of a freeze. |
| drills `clocks`, `clocks-all` | No request failed, and 100.00% of the follower reads were answered. |

The overload drills have [results of their own](../runs/resilience.md).
The journal has [the bugs that were found](../bugs/earlier.md), and [a verdict](../reviews/changed-fault-tests.md) on each fault test that was changed.

## On separate machines

At commit 70921b3, five nodes on five virtual machines of 2 cores were recorded for 290 s of a merge storm. A power cut
here kills the node and discards what it had written without fsync. A reboot also deletes its witness.

| fault | times |
| --- | --- |
| power cut of one node; with a reboot | 2; 1 |
| power cut of three nodes of five, within a second; with a reboot | 1; 1 |
| power cut of all five at once; with a reboot | 3, one with slow disks and one during a partition; 2 |
| one clock an hour ahead; an hour behind, across a restart | 12 s; 14 s |
| one disk at 20 operations a second; all at 200 | 15 s; 12 s |
| one disk filled to its last block | 22 s |
| two nodes cut off from three; one muted; one cut off | 10 s; 8 s; 9 s |

In its one run, every check held and no node exited by itself. It had 475,386 operations, 5,183 splits, 5,041 merges, 1,977 snapshots and
236 subsumptions, and ended with 0 bytes staged. The same faults had passed at 13f18c3, 09e3581 and 45576ac, once each.

The machines' power cut tears no 4 KiB block, and any fsync saves all renames, so only the simulator's disk tests those.
[earlier-scale.md](../runs/earlier-scale.md) has the faults at 300 servers.

## Trials by hand

The trials by hand were at 386c5dc. They found no broken promise, but three things that a script should know. `seam check`
is `ok` with a node down, though not `complete`. `seam status` took about 5 s to notice a death, which is now one. And `seam init`
on an empty node founds a new cluster if none of its `--join` nodes is running, so it does not belong in a start-up script.

## Wide scans in a storm

A current count of about 100 ranges was timed under the storm's load with no faults, while they split or merged 25 times a second. Three nodes
shared four cores with five other clusters. One caller took 1.0 to 3.6 s, and three at once took up to 10 s, in up to nine attempts. Each attempt
first waits about a second for the writers' rest, and then fails if any one fence has run out or was lost with its leader.

The first guess was that fences ran out too soon for so slow a machine. But holding them for twice as long as the last attempt had taken
left one caller at 2.5 to 5.2 s, so that change was dropped.

On 8 cores of its own `wide` then failed for this reason: of 136 current counts 13 succeeded, where the unsafe scans before them had managed 349 of 363. With 130 ranges and some 60
changes a second, nearly every attempt lost a fence. So a fenced range now begins no change for up to a second, a fence waits for a change that is under way, and its hold grows with the time
that the first round took. With the same seed, on three machines, 154 of 203, 206 of 239 and 252 of 278 counts succeeded, and the splits and merges were as many as before.
The three were tried together, so which of them matters most is not known.

## After the new rule for returning disks

Someone who had not written the code ran these once each, at 3d5494d or 44f644d. Three to six clusters shared four cores, on a machine of 32
whose load was between 50 and 135, so no time here is worth much. **No run gave a wrong answer, lost a write or crashed a node.**

| run | seed | operations | merges | snapshots | subsumptions | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| storm of 5 nodes, every fault | 122112624 | 84,536 | 1,048 | 917 | 128 | every check held |
| storm of 3 nodes, every fault | 930273008 | 103,650 | 1,334 | 1,024 | 356 | every check held, once the test was corrected |
| `elastic`, with 12 restored disks | 154297902 | 122,502 | 941 | 1,640 | 380 | the same |
| `reboot-in-turn`, with 32 reboots | 14922974 | 18,556 | 212 | 193 | 75 | every check held |
| `dated-ids`, with 2,855 repeats of forgotten IDs | | 7,639 | 30 | 74 | 12 | every check held |
| `clocks-storm` | | 44,885 | 469 | 368 | 191 | every check held |

Five runs failed because [the test seemed wrong](../reviews/changed-fault-tests.md#when-the-outside-check-met-clusters-that-change-size), and passed with the same seed
once it was changed: the storm of three nodes, `elastic`, `disk-full-start`, `fold` and `fold-one-down`. A second reader undid the changes to `elastic` and the last two. In those two it was the system that was wrong, and it [was fixed](archival.md#one-size-that-is-never-too-small).

Two drills failed on starved cores, and were not run again. In `disk-one-full` the median write took 0.6 s, and 48 requests timed out. In `zone`, whose
12 nodes shared the cores with three to five other clusters, it took 12 s, 228,313 requests failed, and ranges were called unavailable. Both need a run on a quiet machine.
So do the limits on time: in `failover` one freeze took 5.2 s, and in `merge-pause` the longest write took 584 ms during merges and 273 ms between them.

`wide`, with 27 nodes on those cores, failed as well: it was not whole within a minute, and was stopped before its history was judged. Starvation is the likely cause, but was not shown.
`load` was stopped unfinished, and the overload drills were not run. Every other scenario and drill passed, as did a storm with the fault `damage`. The drills `twitchy`, `spread`,
`clocks`, `clocks-all`, `one-way`, `grow`, `sleepers` and both `scattered` ran at 500 requests a second. In `scattered` the emptied ranges took 130 s to merge, as they waited for their history to expire. That [was fixed](archival.md#not-moving-what-is-about-to-go) too.

The six overload scenarios were then run once each at c95a3b2, on four cores of the same busy machine, which left their driver three. No answer was wrong, there was no failover where that
is counted, and no node took more than 368 MiB. **Two failed,** and were not run again:

| scenario | verdict |
| --- | --- |
| `overload` | Failed: the driver lagged by 1.2 s, and may by 0.25. The nodes served 111% of their peak. |
| `overload-etcd` | Failed: the driver lagged by 1.7 s, which is longer than a request's timeout, and 6% of the peak was served. |
| `overload-starved`; `overload-etcd-crowd` | Passed, with 133% and 108% of the peak. |
| `overload-large`; `overload-large-etcd` | Passed. |

As a control, `overload-etcd` was run on the same cores at ec0c6ba, where it had passed on 16. It failed alike, with a lag of 2.4 s and 10% of the peak. So three cores are too few for that
driver, and these two runs say nothing either way about the later changes. Both scenarios still need a run on a larger, quiet machine.

## On separate machines, with Seam's own Raft

At `7c5e3a9`, five servers of 2 cores were recorded for five minutes while their power was cut: one machine twice, three machines once, and all five three times. Each cut dropped
what was not synced, and cleared shared memory. There was also a partition and a pause. In 494,601 operations, 5,953 splits and 5,802 merges no answer was wrong, no write was lost and no node crashed.
The run failed on status alone, where [the check was wrong](../reviews/changed-fault-tests.md#a-cluster-in-two-parts-and-a-client-that-reaches-both).

A few commits earlier each scenario was played once at full size, with a random seed, on 8 cores of its own. The three with clocks ran on another machine. All passed but two. `wide`
met [the slow scans](#wide-scans-in-a-storm) and [a fault in its own proxies](../bugs/earlier.md). `corrupt` did not end; it was [not yet mended](../reviews/changed-fault-tests.md#a-wrong-replica-just-after-a-refill) there.

The same faults and seed were recorded again at `4bfd114`, after that check was replaced. Every check held, over 516,984 operations, 6,018 splits and 5,854 merges.

## With transactions

Someone who had not written the code compared the documents with the checks again, after transactions, witnessed reads, the direct table reader and the avoidance of slow nodes had come in.
Two checks were added: every decision must be closed in the end, and `record` fails if a replica halts. [promises.md](../../docs/promises.md#what-this-does-not-check) says what is still unchecked.

**One run lost an acknowledged transfer,** which [is fixed](../bugs/earlier.md#a-new-client-paid-into-another-cluster-testnewclientfollowstheclusterthattwoendpointsname). No other gave a wrong answer. Five failed on what
the nodes said of their ranges, and that is not fixed.

### Five machines

Five servers of 2 cores were recorded from a sixth. No node exited by itself, and none set its store aside. There were two series of faults:

- **Long**, for 350 s with the storm's settings. The power was cut on one machine three times, on three once, and on all five four times: once with every disk at 200 operations a second, and once during a
  one-way partition. Five of those eight cuts were reboots too. One node was killed, and then three; one was paused, and then all; two were cut off from three; one sent 25 ms late, one stuttered, one had a disk of 20 operations a second, and one was wiped.
- **Heavy**, for 240 s with ranges of 256 KiB and a minute of history. `seam bench transfers` sent 2,000 transfers a second among 5,000 accounts beside the recording, and the page cache was dropped up to ten times a second.
  The power was cut on one machine, on three, and three times on all. One node was paused, one cut off and one wiped.

| commit | faults | seed | operations | splits | merges | the benchmark | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5f95b37 | long | 672252351 | 627,083 | 7,483 | 7,119 | | every check held |
| ae02198 | heavy, `node.memory=128MiB` | 652602256 | 123,721 | 1,147 | 789 | 227,880 paid, 252,679 requests failed, none wrong | **failed** on status alone |
| 535cdf1 | heavy, 512MiB | the same | 343,946 | 2,470 | 1,781 | 431,572 paid, 3,198 failed, none wrong | **failed** on status alone |
| 535cdf1 with [a narrower window](#a-backlog-of-transfers) | heavy, 128MiB | the same | 160,816 | 1,669 | 1,137 | 334,898 paid, 118,965 failed, none wrong | **failed** on status alone |
| 5e14df6, after the last fixes | long | 672252351 | 599,172 | 7,373 | 7,023 | | every check held |

### A backlog of transfers

In each heavy run a node said for 8 s that every range could serve, while a count of all the recording's ranges was not answered within its 2 s. Most other requests were answered, in up to 2 s.
The nodes were overloaded by the transfers that had piled up during a power cut of 2 or 3 s. Status does not report overload.

With 128 MiB, a quarter of the least memory that [the plan](../runs/resilience.md#memory) is made for, it fed on itself. Before the first cut of all five, 2,000 transfers a second had a p99 of about 100 ms. Afterwards a few hundred
to 1,700 got through in most seconds, until the run was nearly over. With 512 MiB the nodes caught up at once after three of the four outages, and took about 12 s after the other.

A restart of all five was enough to repeat it, with no recording and the page cache left alone. Three nodes then had 6,000 to 13,000 holds each, and Go's collector ran 40 times a second on them. A new cluster with the
default memory caught up within 10 s, and failed no request.

A client's window stops counting a transaction after 160 ms at most, so that those which wait for a dead range do not keep the rest out. It therefore lets in 3,200 a second however many are under way. Narrowing it to 64 once
a thousand linger was tried (48d7d78). That halved the failures, and the check still failed. It also cost too much: with two nodes of five paused, a client with it got 25 of 3,000 transfers a second through, and one without it
2,300, each on ranges of its own. It was taken out. A window that counts each range apart has not been tried.

### One machine

Its 32 cores were shared with other work, at a load average of 20 to 240.

| commit | run | seed | operations | merges | verdict |
| --- | --- | --- | --- | --- | --- |
| 5f95b37 | 5 nodes, every fault, 20 minutes | 465354770 | 2,206,123 | 17,478 | **failed** on status alone |
| 6a7d92d | 3 nodes with TLS, every fault, 4 minutes | 834839669 | 129,463 | 1,949 | **failed** `balanced`, `floor` and `linearizable`: the lost transfer |
| with the fix, 07fd645 | the same | the same | 293,817 | 2,684 | every check held |
| 6a7d92d | `deposed` | 523356877 | 18,947 | 100 | every check held |
| 6a7d92d | `dead-callers` | 628567097 | 1,734 | 0 | every check held; others waited 183 ms at most |
| 6a7d92d | `bank-load` | 217241187 | 158,011 paid | 36 | every check held |
| 6a7d92d | `cold` | 347706555 | 6,142 | 133 | **failed** `sufficient`, and was not whole within a minute |
| 6a7d92d | `bank` | 520626010 | 18,008 | 292 | **failed** `sufficient`: 743 transfers of the 1,000 that it needs |
| 5e14df6 | 5 nodes, every fault, 8 minutes | 465354770 | 1,063,695 | 7,621 | **failed** on status alone |
| 5e14df6 | `deposed` | 732177618 | 16,686 | 100 | every check held |
| 5e14df6 | `upgrade` | 731527073 | 80,782 | 746 | every check held |

The storm of 20 minutes failed in its third minute. Within 5 s a majority had been paused, the network slowed, and a node killed and cloned. The median request then took 20 ms, and 166 of 180 current scans were answered, but the count of every range was not.
Why is not known, since that count is not in the record. The verdict names only the first such time.

The storm of 8 minutes failed elsewhere, during a `tangle` that lasted 16 s. The node that was restarted in it went on calling every range available, while for some seconds its peers called 55 unavailable.
Status reports what has ailed a replica for two seconds, and these cuts change several times a second, which may be why. That was not shown, and neither Seam nor the check was changed.

`cold` and `bank` ran while the load average rose to 240, and one of `cold`'s nodes waited 0.9 s for a processor. To see whether that was the cause, each was run once more with its seed, on 8 less busy cores and with the narrower window.
Both passed, with 28,851 and 37,058 operations.
