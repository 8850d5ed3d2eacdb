# What broke at 300 servers, and at 1,000

> Later runs on many machines are in [fleet](fleet.md).

The figures are from rented virtual machines, described in [the earlier guide](earlier-scale.md). They are noisy, and each
row is one run.

## A new cluster took its load on three nodes

Every range begins on the three founders, and a split leaves both halves where they were. Loading 60 million accounts
into 300 empty servers therefore ran at the speed of three. That much was expected to last some seconds. It lasted
minutes: the ranges being filled were the last to leave.

A store started no move while 32 snapshots were queued, and the queue was always full of finished, idle ranges, which
outnumber the busy ones. And a range that jumps needs three snapshots, of which the crowded leader often sent all.

| | after 55-75 s | the load took |
| --- | --- | --- |
| 3d9973d | 22% at 75 s; the busiest store had 1,246 replicas | stopped at 28%, after 90 s |
| 0dd5fe1: busy ranges may queue deeper and jump sooner; the new replica leads, and sends the other two | 38% at 55 s | about 165 s |
| 7fef6fb: a lagging store sheds too (below); 20 drivers, not 10 | 63% at 55 s | about 110 s |

The percentages are one driver's. The last row changed two things, so neither has the credit alone.

## The founders lagged, and so were never relieved

Traffic then began while the founders still held four times their share, each for 260 peers, so with no batching. Two of
them fell behind. A range with a lagging member counted as unsettled, to keep leaders off a store that is catching up,
and an unsettled range does not move. So the overload held its own cause in place. Writes timed out for a minute, and
about 80,000 requests failed.

Lagging now only keeps leadership away. It holds up a move only if the store has no surplus
(`TestLaggingStoreShedsReplicasAndTakesNoLeader`). The later runs also waited 45 to 90 s after loading (`--settle`), so
they do not show how a cluster with the fix takes full traffic while it is still spreading.

## Stalls of 200 ms

On four machines, p99 jumped from 8 ms to 200-240 ms in the seconds when snapshots flowed. The kernels had counted
thousands of retransmission timeouts each, and one had dropped 11,376 packets at its tunnel. Linux waits at least 200 ms
before it resends the last packet of a burst, and nearly every packet of a request is the last of its burst.

Since Linux 6.15 a socket may choose a lower minimum, and `internal/net/socket` asks for 20 ms. **The gain is not shown.** I
ran three clusters of 12 with it and three without, at once, at 66,000 requests a second. Write p99 was 75, 143 and 214 ms
with, and 87, 2,232 and 42 ms without. Those machines lost almost no packets, and differed sevenfold in speed, which drowned
everything else. It stays on the kernel's arithmetic alone. Older kernels ignore it.

## Small batches: what limits the full job

Three servers reach 51,000 requests a second each, because every round carries hundreds. At 300 servers each gets 1,800
a second, spread over 17 to 25 peers and 20 drivers, so nearly every request has packets of its own, and each machine
flushed its disk 1,300 times a second. A server then spends about 260 us of CPU on a request, and a machine as much
again in its kernel, its tunnel and its virtual disk. The machines were 75-93% busy, and their bare round trip rose from
2 ms to 6, with a p99 of 41.

A profile of such a server has no peak: a fifth is system calls, a tenth the scheduler. What would help is fewer packets.
Stores have since been put in [teams](../decisions/placement.md#teams-and-runs), with two to four peers each. In the next full run the floor's p99
was 31 ms where it had been 116, on other machines and with much else changed. The moves kept the median store connected to 17-20 others.

## The slowest machines set the p99

Of 100 machines, five or six were always several times slower than the rest. Their servers took 60-130 ms for a write
where the median took 12, and with 1% of the leaders each, they are the p99. Seam moved leaders off a store that was
stalled or catching up, but not off one that was merely slow. Timers were late by 0.7-1.8 ms on the slow machines and
0.2-1.3 ms on others, which does not tell them apart. Stores now compare how long they keep a write waiting, for a worker
and for the disk. That has been tried on a throttled process (below), and not on those machines.

## 2,777 wrong answers that were my own

One full run reported wrong answers from its start. I had wiped the servers and founded a new cluster at the same
addresses while the last run's drivers, with the same seed, were still retrying. They wrote into the new cluster. The
foreign versions date from the second in which it was founded, six seconds before the new drivers started. That run is
void, and was repeated with another seed.

It does show a gap: a client does not notice that the cluster behind its addresses has been replaced.

## 5,000 tiny ranges on three of 1,008 nodes

With the storm's settings, ranges split far faster than they left the founders, at about 20 replicas a second. And when a
founder was taken for dead, all its ranges added a learner within moments, and one leader did nothing but promote them,
1,511 in one minute. The promise check failed on time limits ([the earlier guide](earlier-scale.md) has the figures).

Ranges now [move before they split, and learners are paced](../decisions/placement.md#moving-before-splitting). The same storm on 48
processes, with a founder paused for 4, 8 and 12 s, passed the promise check through all 48 (at 1357028, one run, 7 cores).
Ranges were under-replicated for 4, 10 and 7 s, and none of the ledger's requests failed.

## Stalls of seconds in the full job

Write p99 rose to 2-10 s for every driver at once, three times, and I had kept no server logs. So I hunted on one machine,
with builds that logged every long round, slow commit and held write. Draining and pausing nodes among 21, under the ledger
with merges, gave nothing over 0.6 s. Three causes turned up. Each would give what was seen; **which of them did is not known.**

**Replays of a hot key were quadratic.** A replayed write reads its key's versions since it was born. After any outage the
house account's writes are replayed by the thousand, each reading thousands of versions, on every replica, and with the
worker's other ranges waiting. Two of three nodes were paused for 7 s, with 2,700 adds a second:

| | longest write, s | failed requests | longest round of a worker, s |
| --- | --- | --- | --- |
| before, four runs | 10.0, 9.2, 9.5, 8.5 | 2,115, 0, 35, 0 | 3.1, 1.6, 0.7, 1.1 |
| with one index of nonces for each key and batch, three runs | 7.6, 7.5, 7.4 | none | under 0.3 |

The runs were not alternated, and the machine was shared. A pause of 3 s had shown nothing, and I nearly dropped the idea.

**A hot range was led from a slow machine.** I let the house account's leader run for 10 ms in every 200, among 9 nodes.
At 406d14b write p99 was over 5 s for 10 s, and the longest write took 7.4 s. With slow stores giving up their leaders, the
worst p99 was 1.8 s and the longest write 2.2 s (one run each, with other changes between them). A later spike in that run
I put down to a moving range being handed to the slow store, as the code allowed; it no longer does.

**Handing over to a new replica often failed.** The request to take over came before the replica had applied its own
promotion, Raft ignored it, and writes paused for 400 ms until the leader gave up. That hit 3 of 46 moves in the simulator,
and many more on a busy machine. The replica now acts on the request once it has applied all that is committed.

## Why 48 servers gave 55% of 12

Uniform keys did no better than skewed ones, and the bare round trip to the drivers rose tenfold, so I doubt that balance was
the main cause. But three things in placement worked against it, and are changed: a store had 20 peers at 48 and 8 at 12, so
its batches were smaller; a young cluster of 48 took about 100 s to spread, and the run began after 40; and a range could take
20,000 requests a second, a whole server's worth, without splitting. In a cluster of more than six, a range now splits at half
the mean store's load. With these, a new transport and a driver for three servers instead of four, 48 gave 91% and 88% of 12.

## The promise check that did not finish

It had found the cluster serving, and the machines were given up during what follows: reading back through one node after
another, and then waits of up to a minute each, one of them for every node that it was given to report its staged bytes, a destroyed
one too. I did not see which it was in. It also had each node in turn count every key of the cluster, 107 million beside the ledger,
so it could be given only a few.

Now 64 nodes are examined at once, and in a large cluster only one counts the keys that are not the check's own.
`scripts/observe.sh` runs it through all the nodes, to its verdict. With 81 that takes 7 to 19 s after the traffic.

That rehearsal failed `sufficient`, and showed that any larger run would have: the Go client had 12 workers and the etcd API four for each
node, so the Go client's share of the operations fell to 4%, and would have been 0.3% at 1,008. It now keeps a fifth. The next
run failed `sufficient` too, with 181 of the Go client's swaps where 220 are needed: 81 nodes on 7 cores served a fifth of the operations
that were due. Every other check held in both, and I did not run it again.

## The promise check at 1,008 nodes: two more stops

**It took minutes to begin.** It fetched each node's metrics in turn before recording, about 0.2 s each on those machines, and had not
begun when the ledger and the pauses were over (278fa64). It now fetches 64 at once.

**Its judge ran out of memory.** With 5,040 callers and answers that took a second, dozens of operations overlap on a hot key, and porcupine
tries subsets of them. It held 31 GiB after 100 s, and I stopped it. But the timestamps give the order of nearly all writes, and a
read that fits loses nothing by going first. `checker/order.go` builds that order and tests each step against the same model, and porcupine
gets only the keys for which that fails. The saved record was then judged in 19 s, and passed. Deletes have no timestamp and are still
searched: on made-up histories, overlaps of up to 500 ticks were all decided, and one of 900 was not.

## One range's thousand parts followed it

At 16eb427 the load of 60 million accounts failed: a driver's writes to one range were refused for a minute. Three stores that were no founders
held 1,560, 1,368 and 846 replicas, where the share was 83. A range had been on its way to them when it began to split. Both halves of a split
keep its heading, so every part went on to the same three, and those moves filled the queue in which a move to elsewhere would have waited.

A move now ends when the store that it has reached is crowded (`TestPartsOfAMovingRangeDoNotCrowdItsGoal`). My first version ended it when any
store of the goal was crowded by gossip's count, which made five of the model's tests slower or dearer than their limits. The next load took 47 s
where that one had not finished in 130, and the fullest store that I saw had 406. That is one run each, with the change below and others between
them. On 36 local processes the pile-up did not occur with either build (peaks of 456 and 410).

## Snapshots made stores refuse all writes

In the same run, write p99 rose to the 10 s timeout for some drivers at a time, while reads stayed at 40 ms. 114,645 requests failed in 400 s.
I first suspected the moves of the journal's tails, and the logs showed nothing wrong with them. The metrics did: the stores that refused had 32 to 62
sublevels in Pebble's L0, and served no write at all. A snapshot too large for a batch is ingested, which forces a flush, and they were counting two
flushes for each snapshot. Balancing sent 45 snapshots a second in all, and one or two a second to a slow machine outran its compactions. At 32 sublevels
a store refuses writes, but it went on accepting snapshots. The load that failed above had the same error.

A store now refuses such a snapshot from 16 sublevels on (`TestSnapshotsAreRefusedBeforeWritesAre`). In the next run the deepest L0 in two looks at all stores was 24, and
the two drivers whose reports I kept had no failure in 750 s. Compactions
also lost their low priority between the two runs, so the credit is shared.

The moves themselves went on: minutes after the load the cluster still sent 35 to 45 snapshots a second.
[placement.md](../decisions/placement.md#coming-to-rest-under-load) has why.

## The simulator at 1,000 nodes gave no verdict

I gave it 55 minutes, and blamed its model of gossip, which was 77% of one profile. That was half of it.

**The model** had every node build a view of all stores four times a second, and copy the whole directory of a stranger. Real nodes do neither: they
renew a view after 2 ms for each store, and exchange routes with a few neighbors. Beyond 32 nodes the model now does the same, so its facts are staler than they were.
Smaller clusters draw the same random numbers as before. No check or fault was changed.

**The other half was Seam's.** A replica that has lost a fellow voter must ask every store before it votes (R19). For each answer it sorted all the stores
again to see who was missing, and answers to repeated questions counted too. That is the square of the cluster for each replica, on the store's worker,
and was 67% of a run of 1,000 nodes that I stopped after 13 minutes. It now looks again only at the last new answer, or on its timer. No run on real machines had shown it.

With both, the run passed in 292 s, with one rehearsal. At 606324c the seed drew another storm, with seven, and it passed in 324 s.

## Every node reads every range

With 1,014 nodes the check `recovery` failed: 52 s, where 30 are allowed. No range had been unavailable, and the ledger had had no
failure. The check has each node make a current read of all 3,600 ranges, so each connected to every leader: the median node ended with 2,095 files and sockets,
where an idle one has 44. That is a million connections and 3.6 million confirmed reads. Any cluster whose nodes all serve wide scans of the etcd API would do the same.

Confirming only the ranges up to a scan's limit would have been cheaper, and wrong: its revision must be current for the whole span, since later pages are read at it.

So a wide span is cut into runs of about 64 ranges, at keys chosen by their hash, and the node that answers for a run's first range asks the rest (`client/relay.go`).
All callers thus meet the same 56 relays, and those who ask while a relay is walking share its next walk. They may not share the present one, which began before they did.
A relay that cannot finish in 2 s answers for the ranges that it reached, and the caller goes on by itself. So does a node that has never heard of relaying.
Counts go the same way. Scans of data do not, as their bytes would cross the network twice. Clusters of up to 24 stores ask directly, which saves a hop.

| | before | relayed |
| --- | --- | --- |
| 60 processes on 4 shared cores, 1,500 ranges: all nodes read every range; then again | 3.6 s; 2.6 s | 1.7 s; 0.8 s |
| the median node's new sockets | 125 | 54 |
| 1,014 nodes: the check's whole step | 52 s | 10.9 s |
| the median node's files and sockets | 2,095 | 231 |

One run each, with other changes between the builds. A relay has a connection from every node that asks, as the leader of a hot key does.

## The rate that holds the limit

[The search](earlier-scale.md#within-the-limit) used servers of 2 cores to make it affordable, and that was a poor choice. From 5,000 requests a second the floor's p99 was 30 to 53 ms
while Seam used half a core, so the machine's tunnel is what was measured, and a limit of twice the floor is met by latencies that no ledger would accept.
In the first step the floor of the 48 was probed mostly after the traffic had ended. That run is not used, and the probe then waited for the server's own first reads.

## Two mistakes in the last full run

The promise check wants an answer from every server as it begins, and I began it while a lagging one was paused. The faults went unrecorded, and were
dealt again in the 45 s of load that remained. Afterwards I cleared the drivers' folders for the next run without seeing that 18 of their 20 reports had not been copied.

## Suspects that were innocent

- Heartbeats. At 300 servers the ring kept the median store to 16-25 peers once it was balanced.
- Range IDs from the first range. They come 256 at a time, and 9,200 splits never showed a wait for them, though I did
  not time it apart.
