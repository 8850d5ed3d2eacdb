# Near its peak, a restart overloads the ledger

This bug is open.

Two causes are fixed below, and [the main one](../decisions/detours.md) since. With 60 million accounts, a restart at 550,000 ops/s now [fails no request](../runs/after-the-detours.md).
What is left is the known issue `restart-near-the-peak`. Its test has not been run since that fix.

**Who found it.** [The run with 60 million accounts](../runs/final-figures.md#sixty-million-accounts) at 550,000 ops/s, in which 0.019% of the requests failed.

**How it showed** in a model with three nodes of one core and 900 MiB, and 4 million accounts in about 1,300 ranges. A closed loop made 146,000 ops/s on a new ledger.
The machine and its disk were busy, and each row is one run. The first two went on with an earlier run's folders.

| | ops/s | leaders of the other two, in hundreds, while one was out | failed |
| --- | --- | --- | --- |
| before; the node was drained, and then refused to stop | 95,000 | 7/7, 3/10, 13/0, 0/12, 8/4, 2/9, 11/0 | 62,804 |
| before; a build shared the cores after the return | 105,000 | 2/12, 1/11 | 1,769,507 |
| before, with a busier disk | 105,000 | 6/6 | 657,528 |
| after, in a first form | 110,000 | 7/6, 6/6 | 430,793 |
| after | 105,000 | 6/6 | 0 |

**The first cause.** With one of three nodes out, the other two are both nearly full, and the queue gathers at one. It waited 150 ms for its processor against its peer's 8, found itself slow, and gave away all its leaders.
The other could not carry them, and gave them all back some seconds later. The rule that was meant to prevent that did nothing, for two reasons. It counted a share without the drained node, and it made way for a store three times quicker, which the one without the queue always is.

**The fix.** A store gives no leaders to the only other that could lead, unless its own waits pass half a second. `TestTwoOverworkedStoresGoOnSharingTheLeaders` shows it.

**The cost.** While one of three nodes is drained or catching up, another that really is slow keeps its leaders.

**The second cause.** Two of those runs failed with the leaders shared evenly, from the moment of the return. When the node returns, the others must also send it what it missed. Profiles of the 8 s after the return, against those just before, put 5 to 7% of their time in reading old entries.
The returned node fills its own core with applying them, and may be avoided for that. So it takes 10 to 25 s before it relieves anyone. A load that the two could only just carry then builds a backlog, whose oldest requests run out of their 10 s.

**Its fix** is in `store/catchup.go`. Reading old entries now gives way to requests, as snapshots do. While it does, one range at a time is brought up to date, since a follower that has caught up needs no more reads.
A range that can commit nothing without that follower is not slowed. `TestOverworkedLeadersSendOldEntriesSlowly` and `TestOverworkedLeaderHurriesForAFollowerThatItNeeds` show both.

These runs had three nodes of one core, 500,000 accounts in 1,000 ranges, 120,000 ops/s and deadlines of 1 s. One node was away for about 18 s of the load. They alternated, on a busy machine.

| | before | after |
| --- | --- | --- |
| a leader's time in sending old entries, from 1 to 7 s after the return | 33%, 25%, not read | 12%, 12%, 15% |
| seconds until the node was ready | 9, 8, 12 | 5, 13, 7 |
| the worst second's write p99 from 2 to 22 s after the return, ms | 206, 141, 1,012 | 138, 531, 105 |
| failed requests | 0, 0, 15,863 | 0, 22,035, 0 |

In the run that failed after the fix, the two nodes were already a second behind when the third returned, and they recovered while it caught up. So the runs show that catching up costs the others less, but not that fewer requests fail.

**The cost.** Leaders whose work waits for 80 ms or more read about 8,000 old entries a second on each worker. Their ranges can then have two copies for longer.

**What is left.** Catching up still takes some of the others' time, and latency rises again 15 to 20 s after the return, probably as leaders move to a node with cold caches. The full size was not run again.

**The expected failure** is `TestLedgerNearItsPeakOutlastsARestart`. It used to fail with no restart too. Each node now has a core, and it first finds a rate at which two nodes fail nothing. Only then does the third return.
At 75% of the two nodes' peak, one run failed no request without the return, and 598,841 with it. At 68%, another failed none and 234,232. At 60%, a shorter one failed none either way.

**It shows most where the node needs snapshots.** These runs had nodes of one core, 120,000 ops/s in 300 ranges, deadlines of 1 s, and one node away for 20 s. Sending snapshots and their digests took 7% of a leader's time.

| | failed requests, in each run |
| --- | --- |
| the node stays away | 19,601 |
| it catches up from the logs | 0 |
| it needs snapshots | 135; 137,112; 74,869; 26,105 |
| that, but snapshots and digests rest far longer, and the node is avoided for longer | 0; 365,131 |
| that, but it gets no leader while it lags | 19,678; 87,267 |
| that, but clients prefer a late node to one that lags | 0; 8,529; 34,099 |

None of the three attempts cured it, and none was kept. The machine was crowded, as the first row shows, so small gains could not be told.
The failures tend to begin as clients start to send the returned node reads that it must refuse. Whether that is the cause or an effect is not known.

[The node that took itself for hung](bug-slow-node-took-itself-for-hung.md) was another bug.
