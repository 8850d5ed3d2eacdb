# Tests that failed on a crowded machine

These failed beside much other work, at a load of 60 to 140 on 32 cores.

## `TestFailedSyncThenPowerCutLosesNoWrite`

Its set-up wants one sync to give EIO, and got "read-only file system": ext4's journal had met the refusing device. A sync whose data fails never reaches the journal, so by inference another file's sync fell in the same moment.
Other syncs now wait for that moment to pass. The fault, the load and the checks are as they were.

## `TestDisksThatRefuseWritesForAMomentKeepTheirStores`

Once, a lone node's store did not open again. The kernel's log shows that ext4 had aborted its journal and become read-only, and no store was set aside. In that case the test now mounts the disk again and restarts
the node, as an operator would. It still requires the same store, and every write.

## `TestNearlyEmptyAccountsGetOverOneBurst`

147 transfers still failed 40 s after the burst. The cluster answered 540 to 1,300 a second of the 1,000 that were offered, and the failures had fallen from 2,800 in five seconds, so it was short of CPU and not in [the livelock](f36-nearly-empty-accounts.md).
CI no longer runs the system tests beside the others.

It used to skip if the load before the burst was not carried, and `TestLostHomeHoldsUpOnlyTheKeysOfItsOwnTransactions` if its ranges did not spread. A bug could have caused either, so neither skips now.

## The scenario `elastic`, under the race detector

For 30 s it could not count the whole keyspace through the etcd API, while ranges split and merged about 15 times a second. Other requests were served, and no answer was wrong. The error does not name the call, so that it
was the count is an inference. It failed so in one run of CI, and again at a load of 137. It had been [seen before](../decisions/black-box-check.md), but [a stalled scan is now kept away for longer](f59-shares-by-certificate.md), which may have made it likelier.
A trace has since shown [two causes](bug-wide-scans-after-a-stall.md), and both are fixed. The test is unchanged. Under the race detector the storms run alone.

## `TestClusterGetsOverTheBacklogOfAnOutage`

It measures what the cluster can carry, and then offers half of that for over a minute. On two cores of a crowded machine it got over the outage in 15 s, and from 30 s on carried ever less.
The machine's speed was not measured then. It was in two later runs on two cores, which both passed:

| while the capacity was measured | capacity | the last failure came |
| --- | --- | --- |
| the host took 8% of the cores' time, and a fixed loop took 4.4 ms | 1,120 a second | never |
| the host took none, and the loop took 2.7 ms | 8,220 a second | within 20 s of the 55 allowed |

In the second, the backlog drained at no more than 5,400 a second, against 4,110 offered. So the margin may be nearer a third than double, and **the test can fail if the machine slows after it has measured**.
It failed so once in CI, beside compilers and other tests. It had measured 25,400 a second, got over the outage in 10 s with no failure, and from 35 s on carried only about 6,000.
The amount written is not the cause: on cores of its own, a trial that was made to offer 12,000 a second carried them to the end. The host's speed does vary that much. That trial had itself
measured only 8,700 while the host took over four cores, and carried 19,500 when it took none. The test is unchanged, and the client's system tests now have the machine to themselves.

## `TestLimitedClientCannotShutOutEtcdCallsThatArePassedOn`

Its 9,000 callers and its three nodes are one process. It passed twice on two cores of its own. At the lowest priority beside a storm on the same two, it passed nine times and failed once, when a read ran out of its 5 s.
In that run a TLS handshake alone took 6.6 s, so the process was starved. No read was refused as overload, which is how [the bug](bug-shared-window.md) showed.

### The cause and the change

The test was wrong. It failed three runs of three on one core or less, always by a deadline, and two fifths of the process's time went to its own 9,000 callers. Those are goroutines beside the nodes', so no share that a node keeps can protect the honest caller from them.

It now floods one node at a time, with the same 3,000 calls replaced as often, and one goroutine sets their pace. The honest reads and their limit are as they were. The bug is in the node that passes calls on, so each still meets all that it did; only the leader no longer has three floods at once.
It passed four runs on one core and three on half of one. With the windows shared again it failed four runs of four, as overload. Pacing alone was not enough.

A second reader found it **as strict** for its bug, since each node's window meets the same flood and the honest reads the same limit. It passed three runs of three under the race detector, on four cores that it shared with a compiler.

## The storms on two cores

`TestStormOfSlowNodes` lasts nine seconds, and must see 20 of most operations succeed. On two cores of a busy machine it fell short twice: once beside a compiler, and once beside `TestProgressWhileFaultsLast`,
with 19 swaps among 1,430 operations. Beside that compiler, `TestStormOfFiveNodes` failed the check that status tells the truth. For those 8 s the cluster split, merged and moved ranges as usual, but the run made
only 4,586 operations in 50 s, and the probe's count got no answer within its 2 s.

Neither failure came again, in a whole `make test` on two cores or by itself. The cluster serves as much as it did before the fixes. These are `TestStormOfSlowNodes`, run in turn on the same two cores:

| | operations at `59bf68e` | at `901ca3c` | swaps of the Go client at `59bf68e` | at `901ca3c` |
| --- | --- | --- | --- | --- |
| alone | 5,364 to 5,442 | 5,312 to 5,397 | 131 to 140 | 125 to 133 |
| beside `TestProgressWhileFaultsLast` | 5,134 | 5,009 | 126 | 115 |

But one storm keeps more than a core busy, and the host was not always as quick. The same fixed loop took from 2.0 to 4.4 ms of processor time within a minute, and the host took up to 16% of the time besides.
In other minutes the same storm, alone, made 3,093 to 4,316 operations, and as few as 45 swaps. `make test` ran two storms at once, beside another package or the compiler, which on a slow host leaves no margin.

It now plays the storms after the other packages, and one at a time on fewer than four cores. No limit, timing, workload or seed changed. On two cores the storms' package takes under 8 minutes, where it took 4.5 beside others.
Status does not report ranges that are merely slow, so **a cluster that something else starves can still fail that check**.

## `bank` and `TestProgressWhileFaultsLast`, with six storms at once

One run of CI played six storms at once, beside other work. `bank` made 648 of the 1,000 transfers that it needs, and was as slow in its first two seconds as later. With its seed it made 1,356 and 1,370 on
five and eight busy cores, and 1,640 at `59bf68e`, so the fixes have cost it some of its margin.

Under the race detector `TestProgressWhileFaultsLast` failed the check that status tells the truth, just after two more storms and a build had begun. A link was being delayed, and the median read of one key
took over 100 ms, so the probe's count of 30 ranges did not end within its 2 s. No answer was wrong in either.

Neither test is changed. CI again plays three storms at once beside the other system tests, and four where they are alone.

## `TestBackupsStopServingThoughTheProofComesAsGossip`, and others that wait for a whole cluster

Under the race detector, on three cores that it shared with other clusters, a node gave no status at the end of the 40 s that `awaitWhole` allows. That run recorded no cause. Later 7 of 106 runs failed on overloaded cores, mostly before any disk was restored.

Starvation reproduces it with no restore and no cut link. Four clusters were founded in one process under the race detector, on a core shared with 24 busy loops, which left them about a seventh of it.
All four failed, and so did all four at `b48ec34`, with the very message of the first failure. Hundreds of goroutines were ready to run, and each waited up to 1 to 3 s for a processor, so a call of several hops missed its deadline.
Many were dialing: a node that misses a peer keeps starting new attempts, which adds to the load. On about a third of a core the tests passed, and the restore at which the first failure came passed 380 times, in at most 11 s.
That the first failure was starvation too is an inference.

Beside those loops `TestSingleRestoresAndPowerCutsNeedNoOperator` and `TestDiskThatWasTrustedBesideAnOldOneStopsTheClusterOnceItIsShownToBeOld` each ran out of time once, in one process whose other tests took three to four times as long as usual.
Each passed over 100 times otherwise. No limit changed. `awaitWhole` now says how long goroutines have waited for a processor, and gives every node's warnings.
Three causes have since been found and fixed: [greetings that piled up](bug-greetings-and-seeds.md), [a sync that the tests waited for in vain](bug-voter-had-nothing-to-sync.md), and [news that found no link](bug-news-found-no-link.md).

## Time that the host takes

The machine is virtual, and its kernel counts the time for which the host kept a processor waiting. That was sampled every four seconds beside two runs on four cores.

| the host took | one fsync | `bank`'s answered transactions a second | the probe's count of every range, under the race detector |
| --- | --- | --- | --- |
| 0 to 7% | 1 to 3 ms | 18 to 310, by the fault | 0.8 to 1.1 s |
| 17 to 45% | 4 to 9 ms | 7 to 34 | mostly 1.5 s or more, and often out of its 2 s |

Each slow stretch of the counts began and ended with the host's. On four cores `bank` made 1,611, 2,533 and 4,397 transfers, of the 1,000 that it needs, and at the pace of its last twelve seconds it would have fallen short.
So these checks can take the host's doing for the system's. A clock that left out such seconds was tried (`d414976c`) and taken out again, because it made the tests looser. They are unchanged.

None of those checks' failures was itself reproduced. The backlog's test passed twice, and `TestProgressWhileFaultsLast` and `elastic` passed twice under the race detector, side by side on four cores.
That the host also caused the backlog's failures is an inference.

`TestLimitedClientCannotShutOutEtcdCallsThatArePassedOn` did fail again, on four cores that it shared with three clusters under the race detector. Reads at all three nodes ran out of time, and none was refused as overload.
Alone on those cores it passed three times, and kept two of them busy. Its callers give up and call again by a timer, about 12,000 times a second whatever the process can do, so it needs that much. [It has since been replaced](#the-cause-and-the-change).

## What `bank` and the backlog tests need

A cause was looked for in the product, and none was found. No test was changed.

**`bank`** is bound by its processors. It was played with CI's seed and rate, and made about 550 transfers for each core that it had:

| cores | transfers, of the 1,000 that it needs |
| --- | --- |
| 4 | 2,291 |
| 2 | 1,108, 1,042 and 1,066; and 1,096 before [transactions stood aside](bug-queue-outlasts-its-callers.md) |
| 1 | 546 |

The two runs that failed in a crowded CI made 613 and 648, and their other counts are also close to those of one core. On four cores, transactions were answered again within a second of the end of each fault.
On two, a node's profile was flat but for system calls, and by a rough count the ranges applied seven writes for each commit, so few attempts were wasted. **Two cores are thus barely enough,** and it must not share those.

**The backlog.** The run of `TestClusterGetsOverTheBacklogOfAnOutage` that failed had cleared its backlog in ten seconds, and carried its load for 25 more. Its pace then fell by half, which no run that had its cores to itself has shown.
It passed on two cores. The first reproducer of that bug sends a fixed 2,000 transfers a second, and failed on two cores. But with no outage at all, those cores also fell behind that rate within a minute.
At 1,500 a second they cleared the same outage in ten seconds.

## The storm of links that fail in turn

`TestStatusTellsOfLinksThatFailInTurn` failed CI at f2b6ac56 with 10 transfers through the etcd API, of the 11 that it needs, as it had once before. No answer was wrong.
It began beside two other storms and five packages' tests, and made 8,434 operations. In one sample about two minutes later, the host took a quarter of the processor time.
Three copies at once of the same code and seed, with nothing else running, made over 30,000 operations each, and 101 to 172 such transfers.
So `make test-system` now plays it alone, which takes a minute more. Its limits, timing, load and seed are as they were.
A second reader found it as strict in those, but easier to pass: this seed is no longer played short of processors. The cause is inferred, since no run has reproduced the failure or ruled out a bug that shows only now and then.
