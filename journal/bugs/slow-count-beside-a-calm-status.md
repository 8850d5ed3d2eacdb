# On crowded cores a count of every range outlasts 2 s, while status sees nothing wrong

Twice made faster, though it must still wait for locks once. It costs time, and no answer was wrong. It is [the failure seen before](bug-tests-on-a-crowded-machine.md#time-that-the-host-takes), now reproduced and traced.

## How it showed

Under the race detector, `TestProgressWhileFaultsLast` failed CI by the check that status tells the truth (P53), at a load of about 70 on 32 cores. The report names the failure when the script ends, after the delayed link.
But its 8 s were a minute earlier: the last five of the fault that lets only gossip reach one node, and the three after its heal. The others served again within 4 s, and then replaced that node's replicas.
Meanwhile ranges split and merged several times a second. Two of the other nodes logged that a leader "keeps callers waiting", and the third did not.

## It is not new

The first guess was one of the changes since `9140bf3d`: add locks by default, scans by floors, the census, or the client's ranking of nodes. So both versions played the test with a line printed for each probe,
under the race detector, on eight cores that other tests also used. These are all the runs:

| version | beside the other tests there was | probes | median | out of time | the test |
| --- | --- | --- | --- | --- | --- |
| `9140bf3d` | the run of the row below | 46 | 2.0 s | 33 | failed so |
| current | the run of the row above | 42 | 2.0 s | 33 | failed so |
| current | two builds | 40 | 1.9 s | 18 | failed so |
| current, each request traced | a build | 42 | 1.3 s | 11 | passed |
| `9140bf3d` | nothing more | 49 | 1.0 s | 5 | passed |
| current | nothing more, and the machine's load was falling | 59 | 0.7 s | 1 | passed |

Only the first two met the same load, and they do not differ. The failures fell in different faults, and probes also ran out of time before the first fault. So few runs cannot rule out a small slowing.

## Where the time goes

The probe is a snapshot count. It asks every range for a timestamp, and then counts them all at the greatest. Each pass takes as long as its slowest range. These are the traced run's requests:

| request | how many | median | 90th percentile | 500 ms or more |
| --- | --- | --- | --- | --- |
| timestamp, of a range with balances | 339 | 113 ms | 521 ms | 35 |
| timestamp, of receipts | 102 | 106 ms | 619 ms | 17 |
| timestamp, of counters and journals alone | 787 | 43 ms | 156 ms | 12 |
| timestamp, of the other ranges | 757 | 51 ms | 261 ms | 33 |
| count | 1,804 | 57 to 85 ms, by the same kinds | 133 to 263 ms | 18 |

- The slow requests are mostly for ranges that transactions use. A snapshot must wait for the locks that it finds there, since their transactions may have committed. The nodes' logs show transactions that wait for a second or more
  behind scans and other coordinators, and the workload abandons a coordinator up to five times a second. That the requests waited for those locks is inferred from the keys: the trace was in the client.
- A piece that has split since the client learned its route costs a look-up and another request. `walk.finishPiece` makes those for one piece after another, so each split adds 0.1 to 0.5 s on such cores.

Status counts neither. A range that answers slowly is not unavailable, and a wait for a lock [must not count](bug-callers-falsify-status.md), or any client could raise the alert.
A refusal shows for only a second, and a probe that fails asks each node only once in 2 s. So one node can miss five in a row.

## The fix

A count now asks for the rest of a range that has split as soon as the first part answers, and not when its turn comes. `TestCountAsksForTheHalvesOfSplitRangesTogether` shows that.
The old and the new build played the test side by side, under the race detector, on eight cores of a machine whose load was about 100.

| | probes | median | out of time | the test |
| --- | --- | --- | --- | --- |
| before | 51 | 0.78 s | 5 | passed |
| after | 56 | 0.68 s | 2 | passed |

That is one run each. The wait for locks remains, since their transactions may have committed. Status still counts no such wait.

## The second fix

A trace of each request showed where the rest went. In the probes that ran out of time, the first pass mostly took 1 to 1.6 s, in the ranges of accounts, balances and receipts. The second then waited for the locks that had been taken meanwhile.

The first pass waits only to learn how late those transactions have committed. The stores' high-water marks bound that too, with no wait for any lock.
So a snapshot whose ranges have not all answered in 100 ms also asks for [a covering timestamp](../../docs/architecture.md#a-timestamp-for-the-whole-keyspace), and takes whichever comes first. If some range elsewhere has no majority, only the first way can succeed, as before.

One run of the test made both kinds of count at the same moments, under the race detector, on 16 cores with a load of about 200.

| | probes | median | out of time |
| --- | --- | --- | --- |
| the ranges alone | 47 | 1.44 s | 19 |
| or the marks | 47 | 1.02 s | 4 |

**The cost** is a round of marks, which callers share, and an entry in the span's first range, for each snapshot that is slow.
**The test** is `TestSnapshotThatARangeKeepsWaitingTakesItsTimestampFromTheMarks`, and the mutant is `snapshot-by-one-range`. The simulator's callers have no marks, so only the storms on real nodes judge this under faults.

**What is left.** The reads must wait for the locks beneath their timestamp, so a count is as slow as the slowest transaction in its span. Status counts no such wait.
