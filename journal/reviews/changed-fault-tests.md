# Fault tests that were changed

A fault test that fails is not loosened or rerun. If the test itself is wrong, its replacement must be as strict, and is checked by
someone who did not write it. These were checked that way.

| change | verdict |
| --- | --- |
| `fold` counts emptied ranges, not boundaries (da1f80b) | As strict: one may remain, as before. The `load` scenario, which shares the count, now needs one range more. |
| The proxies identify callers lazily, and three clusters run at once (16f7b70) | As strict: no limit, rate or seed changed. With the bound on clusters taken out, the package passed (one run, on 16 shared cores). |
| The log's crash test draws its own power cuts (dac1724) | Stricter in tearing sectors and keeping removals, but a new file survived whole or not at all. It is now torn too; 30 seeds pass. |
| Moves with unequal zones, raised from 470 to 495 | Too loose. Twelve seeds take 448 to 477, and the test's takes 472, so 470 was wrong. It is now 477. |
| `TestFillLosesARaceWithAnyChange` (6aa8ea0) | Stricter. A write now fills the cache, so the test expects that version, and also that the stale one is absent. |
| The engine's model test, cut from 24 seeds to 10 (07fe933) | Weaker. It has 24 again, and 10 under the race detector. |
| The simulator waits a second after a cluster forms (eab0cef) | Weaker: it hid a short window, which has since been closed, and the wait removed (393fb5f). Taking it out also turned up an unrelated deadlock. Both are in [bugs.md](../bugs/earlier.md). |
| A storm has one rehearsal at a random time, not two (7e887bc) | Fewer for each seed; the same commit added faults aimed at changes in flight. Kept. |
| The simulator no longer reuses request IDs in a second storm | Right: one ID on two different writes is the client's error. Only the corrected form was committed. |
| A rehearsal after a wipe keeps the node's new store (eab0cef) | Right: a second loss is outside the promises. It still cuts all power, and reads every key without the old store. |
| The `corrupt` drill asks only that a node is not whole while its snapshots are garbled (b618366) | **Proved nothing.** It passed with the snapshots' checksum taken out, since a node with wrong data is not whole either. It now requires a refusal and that nobody is outvoted, and fails without the checksum. |
| The `corrupt` drill, now that frames have a checksum | Read by a second reader, below. Garbled snapshots must now be refused as frames, and still none installed; without the frames' checksum the drill fails. A chunk's own checksum is left to the simulator and the engine's tests. A new step garbles a log entry, which must be refused. The wrong replica is made by a change that CRC32C cannot see, and must be outvoted as before. |
| The `overload` drill finds its peak with two closed loops, on one shared core (8eb6e6d) | Stricter: the peak is the better of two, and the driver must keep up. But cheap reads could meet its 70% alone, so the writes must now meet it too. In the two runs since, on a busy machine, they made 68% and 48%, and it failed. |
| `overload-etcd` is a closed loop with a timeout of 10 s (8eb6e6d) | Weaker than `overload`, and kept: callers that wait cannot outrun a node. Tried as an open loop with 1 s, the ledger timed out while loading. The drill failed as it was (for the fix, see [overload.md](../decisions/overload.md)), and nothing shows the etcd API at three times its peak. |
| `schedule8` expects `UNKNOWN_OUTCOME` for a cut-off leader's write (7dd9383) | Right: the leader now gives up before it can know, and the script still requires that the write did not land. |
| `schedule8` no longer waits for that write (5c65c6f) | Weaker: nothing showed that the copy had an uncommitted tail. It waits again, now before the partition ends, which is the same on 30 seeds. |
| `returning_disks`, `subsumption_after_a_new_split` and `schedule5` force what they left to luck (5c65c6f) | As strict. Each is the same on 30 seeds. `schedule5` no longer counts the news that reaches C, but catches its mutant on all 30. |
| `schedule5` and `merge_pins_the_right_range` keep news from B (416adbe) | As strict; see below. The four mutants were run again. |
| The placement model lets a range drop an outvoted voter and keep two (7dd9383) | A new case, and the two must be reachable. It also allowed going from two to one, and no longer does. |
| A sweep may go on after the horizon rises (de0dda8) | Right. A sweep removes only what was garbage at the horizon that it pinned, and horizons only rise. The test is exact both ways, and a rise still waits for readers. |
| The 8,000-range test crashes harder and drops cancellations; scripts fill more (085ad9e, 5c65c6f) | Stricter. |
| `record` samples metrics less often above 25 nodes (b78452e) | As strict: a missed sample can only lower the counts that a run must reach. |
| `record` accepts fewer `--endpoints` than `--http` (b78452e) | As strict when every node is named. **Weaker when not**, at any size; see below. The report did not say so, and now does. |

The second's wait was taken out again at e12d4ca, for 1,000 seeds. Three failed in the window that it hides. A fourth found
a new bug: a staged file stayed for good if one attempt to remove it failed.

Fixing the deadlock let a replica learn of a merge from the directory, which would have carried two scripts past the states that
they exist to test. They now keep that news from it (`hush`). Their transcripts are unchanged, and their four mutants are still caught.

A node left out of `record`'s `--endpoints` gets no etcd requests, need not serve them for `recovery`, and is not asked for
its own copy in the final read-back. The Go client can still be routed to it, and `self-check` and `staged` still cover it.
To see whether that matters, one node of five was made to answer "absent" to every serializable get (a50cc10, 20 s, no faults,
one run each). With five endpoints, `exact-at` found 666 violations; with the other four, none. (Both runs failed `sufficient`,
having no subsumption.) So a run through some nodes does not replace one through all. The storms, scenarios and drills always
use all, as do the runs on five machines; the run on 1,008 nodes used 8. A second reading agreed on the sampling: the period is
still 250 ms up to 25 nodes, the counts are only lower bounds, and staged bytes are read afresh from every node at the end.

## `log_outlasts_the_engine`: the removed store no longer hears of its removal in the log

A replica now remembers that a change of members is committed, so C, restarted, applied its own removal again and had
nothing to answer. The script loses that entry on its way to C, which is then collected on the descriptor alone and comes back as a
member, as the test intends. The expected answer is unchanged.

## A second reader on 2f5febe

That commit made four of the mendings in the table. Each is at least as strict as what it replaced.

| test | finding |
| --- | --- |
| drill `corrupt` | Stricter: the old condition stays, and two are added. At that commit it passes, with 72 snapshots refused; with the chunks' checksum taken out it fails, with none refused. One run each. |
| drill `overload` | Stricter: the same 70% now binds the lesser of two shares. No rate, time or limit changed. By reading. |
| the placement model | Stricter: dropping an outvoted voter is excused only from three voters, where it was from any number. By reading. |
| `schedule8` | Stricter: it gains a line of expected output, and loses none. The copy is still taken before the wait, and the partition still ends after the election. The four mutants that it must catch were run again, at d168dbc, and are caught. |

Since frames got a checksum of their own (fb410c5), they stop a garbled snapshot first, and the drill passes without the
chunks' checksum (one run). That one is now held only by `TestImportRefusesDamage`.

## The ledger's `errors` now counts failed follower reads (d168dbc)

The drills subtract those again, so each fails on exactly what it did: a failed write, current read or archival.

The overload drills pinned their nodes to core number `NumCPU-1`, which under `taskset` could be
outside the drill's own cores. They now take the last core that the drill may use, and sample memory four times a second, not once.
No limit, rate or time changed.

## Teams, and the end of a large run

| test | change |
| --- | --- |
| the placement model, `TestSilentStoreKeepsItsReplicasUntilDead` | **Weaker in one number.** A dead store must still be emptied in 10 s, but in 1.3 moves for each of its replicas, where it was 1.1; it takes 1.2, as its successors even out afterwards. The bounds on moves in the model's tests of growth rose too, as whole ranges now move ([the price](../decisions/placement.md#what-falls-short)), and those on peers and neighbors are much tighter. |
| `recovery`, `durable` and `staged`, in every run | Nodes are examined 64 at a time, each writing keys of its own. Every node is still asked all that it was, but the time to recover is that of the slowest and no longer a sum. |
| `recovery`, with over 25 endpoints | **Weaker on paper:** only the first node counts the whole keyspace, and the others the run's own keys. No such run had reached a verdict. |
| the workload, with over 12 endpoints | A run through 81 nodes failed `sufficient` on three classes of the Go client, which was given 4% of the operations. It now gets a fifth, as with 12. The demands are unchanged, and the etcd API has fewer operations with which to meet its own. |

## `TestReadsDuringSubsumptionAtEveryInterleaving`: a second, slower pass

The test requires that some read be refused, which happens when one waits 30 ms, and it pauses 10 ms before each piece of work.
Once workers gathered their work, a small install took too few pieces, and no read was refused: every answer was right, and the
test failed for what it had not covered. It keeps all its schedules, and runs each again with a pause of 40 ms. It also was the
occasion to let the simulator's storms stall one more kind of task, the engine's drain.

## The etcd API's overload drills, and the client's fake nodes

| test | change |
| --- | --- |
| `overload-etcd` | The closed loop is kept as `overload-etcd-crowd`, with the same limits. The name now means an open loop at three times the peak with a timeout of 1 s, beside 12 busy loops. The number of loops was chosen while it failed ([every run](../decisions/overload.md)). |
| the ledger's driver | Work outside the measured traffic has at least 10 s for an attempt. Through the etcd API it keeps up to 65,536 calls in flight, not 8,192, and **does not repeat a read that was refused for overload**, which then counts as failed. |
| the client's tests | The fake nodes speak frames, not gRPC. Their scripts and demands are the same. The server's tests of overload, slow clients, stopping and hung stores run both ways. |
| `server/intake_test.go` | Removed with what it tested. |

## A second reader on everything from 406d14b to 5911ed1

By reading the tests' diffs, unless a run is named.

| test | verdict |
| --- | --- |
| the placement model | **Was weaker in eight bounds,** since restored; see below. |
| `recovery`, with over 25 endpoints | Was weaker: most nodes read only the run's ranges. Each now also reads the whole keyspace with a limit of one key, for which every range's leader must be confirmed. Only the first reads all the data. Tried on three nodes with the threshold lowered, and not yet at size. |
| `recovery`, 64 nodes at a time | Was weaker: the 30 s had been for all nodes in turn. Up to 25 nodes, they are again. Above that it is still each node's own time. |
| `durable`, `staged` and the first sample of metrics, 64 at a time | As strict: the same requests, with the same patience. |
| the workload, with over 12 endpoints | As strict: the demands are the same, and nothing changes up to 12. |
| the engine's model test | Was weaker, and unlisted: new kinds of step took a quarter of its writes, reads and sweeps. It has 164 steps, not 120, which gives them back. |
| drill `corrupt` | As strict in what must not happen, and it gains the log entry. It no longer reaches a chunk's own checksum. It passed at c285886. |
| the drills' count of failures | The same set as before. |
| the `overload` drills' core and sampling | Stricter: more samples can only raise the peak of memory. |
| `overload-etcd` | Stricter: the old drill lives on unchanged as `overload-etcd-crowd`. The new open loop has 12 busy loops, so it measures a slowed node against that node's own peak. |
| `log_outlasts_the_engine` | As strict: the dropped entry forces the state that it was written for, and the answer is the same. |
| `TestReadsDuringSubsumptionAtEveryInterleaving` | As strict: every old schedule is still checked. Only the demand for a refusal can be met by the new ones. |
| the simulator's wait after founding | Stricter: storms no longer wait. Scripts wait 3 s in one place where they waited 1 s and 2 s. |
| storms stall seven kinds of task, and half let ranges doze | Wider. Each of the five old kinds is drawn less often for a seed. |
| the transport's, directory's, client's and audit's tests | As strict: they follow new formats and names. The bound on the directory's leaves moved to `keys`. `intake_test.go` went with its code. |

### The placement model's bounds

| case | old bound | loosened to | took |
| --- | --- | --- | --- |
| 3 stores to 12, moves | 4,725 | 5,625 | 5,196 and 5,320 |
| the same with stale facts | 2,700 | 3,600 | 3,444 |
| 3 stores to 9 | 1,300 | 1,500 | 1,404 |
| a dead store, moves for each replica | 1.1 | 1.3 | 1.2 |
| skewed load | 2,500 | 3,150 | 2,820 |
| 12 stores, and then a hot span | 1,450; 200 | 1,900; 260 | 1,769; 236 |
| one store added to 300, seconds | 60 | 150 | 109 |

The old tests were not wrong: the policy got worse in these respects as it got better in others. Most of the waste is detours. A move is judged
by the mean of the stores that it leaves and joins, so it may leave one that is below its share, or join one above. Forbidding that brought
nearly every count of moves within its old bound, but balance came later: with one choice of gains, after 435 s at 300 stores, where 240 are allowed.
Of some 35 settings of the gains, one met every old bound in the table on the test's seed: the rule and half the gain for following only up to
19 stores, and twice the gain for single replicas. It then moved a replica after coming to rest, which the test forbids; missed a bound on the next seed;
raised the peers at 12 stores from 3 to 7; and balanced 1,008 stores after 512 s. That is fitting a seed, so it was not kept.

**All eight bounds have since been restored,** by [changes to the policy](../decisions/placement.md#winning-back-the-extra-moves), with the model, its seed and the newer bounds
untouched. That entry has the results on other seeds, a few of which still miss.

### Mutants that were caught by luck

Two survived at e91da6c with no change to their tests. `R7 one-holder` was hidden because the new index overwrites a subsumed replica's keys when
the install ends; `install_holds_the_keys` now looks while it is under way. `R13 sweep` needs an unsynced file to outlive a crash, which in the
simulator is chance, so it is now held by the staging area's own test.

## `disk-one-full` did not always fill its disk

It failed at c285886 with "the full node still leads", and 298 MiB free. Its 500 MB of values were a label repeated, which the engine
stores in about 30 MiB. So the disk had only ever filled with logs, when writes outran their truncation, and on a starved machine they did not.
The values are now noise, and the drill also requires that the node says it is full. No count, size or limit changed. It then passed once
and **failed** once, on [a real bug](../bugs/earlier.md#a-small-disk-that-filled-fast-stopped-its-store-for-good-disk-one-full), since fixed.

## The judge looks for an order before it searches

On the record of 1,008 nodes, where 5,040 callers overlap on a few hot keys, porcupine took 31 GiB and gave no verdict.
`checker/order.go` now first tries to build the order from the timestamps. It uses the same model and the same bounds of time, and can only say yes.
Whatever it cannot order goes to porcupine as before. No workload, limit or demand changed, and that record was judged as it was saved.
`TestFindsOrderAgreesWithTheGeneralSearch` compares the two on 6,000 keys, legal and not.

## The driver of the etcd API's overload drills

| test | change |
| --- | --- |
| `overload-etcd`, `overload-etcd-crowd` | The driver has a ballast of 2 GiB, so that it collects less often, and reuses its newest idle goroutine and not its oldest. No limit, rate, time or bound on calls in flight changed. It makes the driver's lag easier to meet, and by itself left the share served at 6% ([overload.md](../decisions/overload.md#the-etcd-api-the-queue-was-of-responses)). |
| `TestSheddingNeedsProofAndEnds` | It follows the policy: the burst that must not be refused has waited a quarter of its time, where it was half. It gains the responses that wait for a window. |

## A second reader on everything from 5911ed1 to 45576ac

That covers the last three sections, and the restored bounds. By reading the tests' diffs, unless a run is named.

| test | verdict |
| --- | --- |
| `disk-one-full` | Stricter: the same writes now fill the disk, and it gains a demand. Only values of 32 KiB or more became noise, and each is still checked whole against its label. |
| the judge's first try at an order | As strict. It says yes only with a whole order, each step of which passes the same model, and it opens an operation only once all that returned before its call are placed. On 2,000,000 arbitrary histories of up to seven operations, 1,546,309 of them illegal, it agreed with porcupine every time. A short run of that is now a test. |
| the etcd drills' driver | As strict: the same 65,536 calls in flight, and the same demands. The ballast also serves the closed loops that find the peak. |
| `TestSheddingNeedsProofAndEnds` | **Weaker in one number, because the policy is:** a burst that has waited between a quarter and a half of its time can now be refused. The test still stands exactly at the threshold, and gains a case. A refusal is never a wrong answer. |
| the placement model | All eight bounds are those of 406d14b again. The restoring commit changes neither the model nor its seed, and the tests pass (one run). The gains were chosen with that seed in view, so [the other seeds](../decisions/placement.md#winning-back-the-extra-moves) say more. |
| `TestRangeLeavesACrowdedStoreBeforeItSplits` (unlisted) | As strict, with the new test beside it. It now clears the store's count once the move has begun, since a move to a crowded goal is meant to end; the new test requires that. |
| `TestReadIsNotConfirmedByARoundThatBeganBeforeIt` (fcd1fdb, unlisted) | **Was weaker:** it took any error for `UNAVAILABLE`. The exact form passed 200 runs of 200, and is back. |
| storms stall six kinds of task, not seven (2a2088b, unlisted) | As strict: the seventh went from the store. |
| `recovery`'s count, and the engine's 164 steps (fcd1fdb) | Stricter, as the last reader says, who wrote them. |
| the mutants `R7 one-holder` and `R13 sweep` | The same substitutions, each now named for a test that does not rest on chance. Two other entries follow edits of their lines. |
| the client's window tests | Stricter: one more demand. |

The same reader went through `internal/storage/pacedelete`, `rpc/hpack.go`, `rpc/admit.go`, `enginefs/space.go`, `node/disk.go` and `replica/roster.go`, which only their authors had read.
None showed a way to a wrong answer or a crash. `room.go` showed [two leaks and a busy loop](../bugs/earlier.md#compactions-that-a-full-disk-refused-kept-memory-testcompactionsleavethelastofthedisktoflushes).
That reader mended the leaks (112afa8), and another has since read those lines.

## A refusal that a success could pass for (a second reader: stricter)

`TestReadIsNotConfirmedByARoundThatBeganBeforeIt` was made to require `UNAVAILABLE` in place of any error. But that is the code's zero
value, so no error at all passed too, and the mutant `R2 expired` survived a full run. It now requires an error, and that code.

The second reader found the new check (167b383) stricter than both earlier forms: it demands what each did, and the workload and timing
are the same. It passed 20 runs of 20, and `R2 expired` is caught. So the "exact form" in the table above was not the stricter of the two.

## Clocks, a zone, and a second reading of 112afa8

| test | change | second reader |
| --- | --- | --- |
| drill `clocks` | The same jumps and timing. It gains a demand: 99% of the follower reads are answered. The cluster's clock no longer follows those jumps, so `clocks-all` was added, in which it does. | Stricter: nothing is taken away, and what the old jumps reached lives on in `clocks-all`. |
| drill `zone` (new) | Its first form demanded that no range be called unavailable, and failed a run in which one truly was: the logs show its move [caught with two of four voters in the zone](../decisions/membership.md#what-a-returning-zone-says). It now allows as many as `seam range list` shows in that state during the cut, and no more. | The allowance is right: it counts voters only, and such a range has no majority. But a node that did not answer counted as saying 0. Each must now answer. |
| `TestSilenceTurnsToDeath` | A store that only SWIM has lost is now live for 2 s more, which the test requires. It is dead at the same moment as before. | **Was weaker:** it took any delay under a minute for the 2 s. It now requires the store to be silent 2 s after it was lost. |
| `TestSpaceLeftDoesNotFlap` | The same eight steps, and five more stories. | As strict: the eight steps have the same verdicts, once room has lasted. |

112afa8 has now been read by someone else, and is right. A table is marked as unlisted before `Create` returns, so before any manifest can name it; and a compaction that failed
replaces no table, so the janitor has nothing to outlast. Its test fails with either line taken back.

## Shedding, and the bytes that connections hold

No overload drill changed.

| test | change |
| --- | --- |
| `TestSheddingNeedsProofAndEnds` | **As strict as it first was:** the burst that must not be refused has again waited half its time, and now has as long a queue behind it. A longer queue is proof sooner, which a new test holds. |
| `TestUnfinishedRequestsAreBounded` | Stricter: a connection's second unfinished request of 8 MiB is refused, where it was the fifth, and so is the first of a fourth connection. |
| `TestClientThatGrantsNothingIsShed` | Stricter: it follows the allowance, which is now 1 MiB, and requires that new calls be refused until the client has caught up. |

A second reader agrees with the last two. The first is as strict in the wait, but the original made no condition on the queue: a burst with more than half
its time queued behind it can now be refused, by design, and the test stands exactly at that threshold too. No other test that changed from 7326ed0 to cd22f24
lost a case or a demand, by reading their diffs.

## Two storms for what the workload never did

The storms' scans cross a few ranges on a few nodes, and their values are small. So no black-box run on one machine had a read relayed,
none compared a count with anything, and none had an entry [cut short](../decisions/hostile-writes.md). The scenarios `wide` and `large-values` were added; no other workload changed.
Each was tried once with a fault planted:

| planted | scenario | verdict |
| --- | --- | --- |
| A relay answers with its own range's timestamp. | `wide` | `snapshot` and `linearizable` failed, three times each, among 285 wide scans. |
| Only the leader counts the bytes that it handles. | `large-values`, small | `seam check` found that the replicas disagree. |

The second also survived `TestSmallWritesCannotMultiplyAValueWithoutBound`, all of whose writes left a record, for which every replica works out the answer. That test
now has writes that leave none, and the fault is a mutant, as are two of the relay's.

## The crowd and the machine's speed

`overload-etcd-crowd` compared one crowd with a peak that was measured before it, and failed when the machine slowed in between: [the evidence](../decisions/overload.md#the-crowd-the-drill-was-wrong).
It now has three crowds, with the peak measured before each and after the last. Each phase has the callers, length and timeout that it had, and the limit is still 70%, of requests and of writes.

- **Stricter:** memory, failovers and wrong answers are judged over three crowds, on a cluster that grows to nearly four times the data.
- **Different:** the 70% is asked of the mean. A loss that is always there fails both forms. One crowd in three at between 35% and 70% can now pass, since the machine alone does that; under 35% it fails.
- The other overload drills share code with it, and ask what they did. They still measure their peak once, so the machine can decide them too.

**The second reader found it weaker,** in two ways. One crowd could fall to 35% with nothing to show that the machine was slow. And the later peaks counted, so a
cluster that the first crowd left at 40% for good would have passed. The drill keeps all that it asked, and gains two demands: each crowd must serve 70% of the peak
just before it or of the one just after, and some crowd 70% of the very first. What the first form failed and this one excuses is then only a slow spell that takes in
the next peak as well, and ends. The other overload drills ask what they did. It passed its one run, at 70921b3 on a machine of its own, with 93, 100 and 91% of the peak before each crowd.

**Another reader, on those added demands (70921b3): stricter than without them, but still weaker than at 7326ed0 in one demand.** By reading.
Memory, failovers, the driver's lag and wrong answers are judged as strictly or more so. But the first form failed whenever the first crowd served under 70% of the peak
before it, and this one does not. Its evidence of a slow machine is the next peak, which is Seam's own throughput, so harm that outlasts a crowd excuses that crowd.
Nor need the slow spell end, as is said above. Both of these failed then, and pass now:

| the four peaks | the three crowds | what could cause it |
| --- | --- | --- |
| 100, 45, 100, 100 | 32, 90, 90 | The first crowd causes a collapse, which takes 20 s more to clear. |
| 100, 80, 80, 80 | 60, 75, 75 | The first crowd is served badly, and costs a fifth of the peak for good. |

A loss that every crowd suffers still fails. To be as strict, the drill must ask 70% of the first peak of the first crowd, and excuse only what a measure
of the core's speed that does not involve Seam explains. **That has not been done.** The run at 70921b3 does not rest on the excuse: its first crowd had 93%, which the first form passes too.

The first half has since been done, as that reader wrote it: the first crowd must have 70% of the first peak, with no excuse. That is the original demand, and the
later crowds only add to it. So the machine's changing speed can fail this drill again, as it did about one time in twelve.

## The simulator's client and a dead route

Seed 9400004 failed with "no progress" on a healthy cluster. Nineteen of its 22 nodes were gone, and the trace shows that in 30 s no request reached one of the other three.
The simulated client learns routes only from refusals, and asks a node outside its route one time in twenty; the real one asks for routes when nodes fail it.
Before a request that must succeed, it now forgets its routes if the key's names no running node. The seeds, the storms and the 30 s are the same, and
that seed's story is the same up to that request. A cluster that does not serve still fails.

**A second reader (a3308b8): the test was wrong, and its replacement is as strict about the cluster.**

- **The failure was the simulated client's.** Without the change the seed fails again. The three nodes had just acknowledged four writes, and they answer nothing,
  not even with a refusal, in the 30 s of the fifth. A blind attempt finds one of them about one time in 150, and there is time for some 300.
- **The real client recovers.** It searches for routes when no replica can be reached, or after four failures, and asks every address that it knows. Among 22 fake nodes, 19 were lost,
  with its whole route and its only endpoint. A write, a current read and a follower read each succeeded within 21 ms if those were killed, and in 3.2-3.3 s if frozen (three runs).
  That trial was not kept, and no test of the client has this very case; with those two searches taken out, only `TestNodeComesBackElsewhere` fails. It does need the address of one running node.
- **It hides no fault of a store.** It acts once, before the 30 s, and only if no member of the route runs. It teaches no route, so a node that refuses, is silent or redirects to the dead still fails the run.
  It draws no random number. Among 300 seeds from 9400000 and the 30 other regressions it acted only in 9400004, so the rest run exactly as they did.
- **Its limits.** It looks at which nodes run, which no client can, and drops every route, not only the dead one. The simulator has never run the real client's search, and still does not.

## The rest, from cd22f24 to a3308b8

By the same reader, from the diffs.

| test | verdict |
| --- | --- |
| drill `zone`, in which each node must answer | Stricter: silence no longer counts as 0. The times and the allowance are the same. |
| `TestSilenceTurnsToDeath` | Stricter: it names the moment, where it took the roster's word for it. |
| `wide`, `large-values`, and the judge's check of counts | Only additions. The other storms draw the same faults and make the same demands. |
| the ledger loads in smaller batches after a failure (e3c3f0b, unlisted) | As strict in what the drills measure: it still loads every account, and does so before the measured traffic. |

## When incarnations, joint changes, relays and the cluster's clock came in

Many mechanisms changed at once, and their tests with them. A second reader, who wrote none of it, went through the difference in the
tests, scripts, drills, simulator checks and mutants that existed before, and ran 35 mutants, most against tests that had changed. Another 59, which unchanged scripts catch, were all still caught. "Read" means that
the verdict rests on the difference alone.

### Checks that had become weaker

All are strict again, and the system passes them. The first two were on nobody's list, because no test was edited: the product stopped
treating something as fatal, and the tests had relied on its being fatal.

| check | what had happened | now |
| --- | --- | --- |
| A replica cannot apply an entry | This used to stop the store, which failed any run. Now the replica [halts](../decisions/halting.md), and only seeds with a bad disk looked for that. Any other run could pass, if the replica was replaced before the end. | Every simulated run fails, unless it corrupted a replica on purpose. So does a storm of real processes, if a sample of the metrics shows a halt on a node that it began with. |
| A merge finds another closed timestamp in the right range than its leader did | This too was fatal, and became a line in the log. The mutant `R1 frozen-last` survived. | It counts as a disagreement, which fails a simulated run and raises the alert. `schedule4` also demands that the write is unanswered until the merge commits, and catches the mutant. |
| `bug_fast_clock` | It still passes if a client ignores the birth that a range names, since the clock now has a floor. | `TestWriteIsBornAgainWhenItsRangeSays`, and the mutant `clock good-birth`. |
| `returning_disks`, an acknowledgement from a boot that has ended | The record of the restart hid the guard, and `R19 from-boot` had been moved to a unit test. | A new case stalls the leader's worker, and catches the mutant. |
| An acknowledged write is on two disks | One disk was allowed throughout the first storm of a cluster begun with one node, even after it had grown. | One is allowed only if the key had never had two voters when the write began. |
| `TestRandomStorms` | A quarter of the seeds now begin with one or two nodes, and their first storm has no rehearsal, wipe or death. | It runs 32 seeds, not 24. |
| `TestAnyRangeConvergesSafely` | Four and five voters rightly went, but no case began in their successor, a joint configuration. | 25,000 more cases are drawn for that. |
| The engine's model of `LiveKeys`; `TestRecordsExpireByTheirOwnHorizon`; `TestFirstAttemptLeavesNoRecord` | The first accepted a wrong list where a span had been deleted before. The others compared fewer fields. | They compare what they did. |

### `TestStatusTellsTheTruth` and seed 1413

Its first form probed each range through the simulated client, and failed at seed 1413. It then asked every node directly. **The probe was wrong,
and status was right.** On the code of that time the seed fails again. Its only fault pauses B, which leads range 3. C is elected 0.7 s later, and
acknowledges the client's first write once that reaches it. But the simulated client learns routes only from refusals, and a paused node sends none. It goes
to the leader that it knows three times, and then about two times in three. All 14 attempts at the second write went to B: about one chance in a hundred.
The Go client avoids a node that is silent. The new probe is as strict for a range that is said to serve (one success in 12 s, where it was 15 s), and
stricter for one that is said not to, since no node may acknowledge any of six writes.

### Scripts

| change | verdict |
| --- | --- |
| `returning_disks` lost "A votes for B, and forgets it" and "D's promotion is committed" | Right: both watched the old rule's questions, and a restored disk may now vote twice without being counted. `unrecorded_words`, `bug_third_voter_forgotten` and `survey` take their place. `R19 vote-once` and `R19 survey-newer` are caught. |
| Its two forgotten splits stop B, where they dropped B's messages | Right: with all three up, the restart is recorded. Stricter, as a read and a write must now be refused. |
| `forgetful_majority_…`, `bug_reboot_then_a_lost_store` and `bug_merge_known_only_by_descriptor` print other lines | As strict: whatever was refused still is. The seven mutants that name them are caught. |
| `bug_all_other_voters_gone` | Stricter, in that a read must be refused. It passes without the survey, since one voter of three is no majority; `bug_stale_pair` catches that, as it did before. |
| `bug_reboot_then_a_restored_store` no longer drops acknowledgements | Right (read): the wide quorum needs them, and the appends are dropped as before. |
| `bug_idle_range_forgets_a_follower` drops C's answers to A, not B's to C | Right, since B is no longer asked. It now passes without the guard that it was written for: the entry that records C's restart keeps the leader awake. That guard is listed as spare. |
| `schedule1` and `schedule6` keep gossip and requests for votes from B | As strict: the transcripts are the same, and their five mutants are caught. |
| `timestamps_across_splits_and_merges` and `bug_recent_read_ahead_of_the_clock` push the closed timestamp 490 ms ahead, not an hour | Right: the hour was [a bug](../decisions/clocks.md). Their nine mutants are caught, and the second gets its hour from three wrong clocks. |
| `partition` for `cut` in two scripts, now that a third store relays | As strict (read): it is what `cut` was. Every other old `cut` takes all of a node's links in that direction, so nothing can relay. |
| `corrupt` changes a value's first byte, where it added one | As strict (read): the added byte tripped the simulator's own check of a snapshot's size. |

### Storms, simulated and real

These were read.

| change | verdict |
| --- | --- |
| New faults, scans across ranges, the check of order across keys, wrong clocks, and the Go client's rules for retries | Stricter. But every seed now tells another story, so the seeds that once failed are only so many more seeds. |
| With a wrong clock, only that clock jumps, and a key with six writes in doubt gets no more | Kept. It is one seed in four, and the others jump any clock as before. |
| After a reboot, the storm's operator declares wiped stores gone | Right, as a reused address is [no longer proof](../decisions/identity.md). It is a weaker promise: the cluster used to recover from that unaided. [No rule can do so safely](../decisions/undecidable-disks.md#x13-a-reboot-while-another-voter-is-away). Without a reboot it still does, as `TestLostOrDamagedStoreIsRebuiltFromPeers` shows. |
| The seeds with mistakes or a bad disk have three nodes or more, and a rewind spares a sole voter | Right: losing one disk of two, or a sole voter's, is outside the promises. |
| The seeds with a bad disk have no lasting fault, and a failure to close the damaged store is excused | Right, but no seed has damage during a lasting fault. The seeds with mistakes have no rehearsals. |
| In those seeds, whoever hears of a node's new store hears that its last is gone | Fair: a node durably marks the old store gone as it sets it aside. It does not if the folder last ran at another address, which these seeds never do. |
| The simulated network drops a batch that a node sends to its own earlier store | Right: a real connection refuses it. The endless relay that it ended was also fixed in the store. |
| etcd's client sends nothing while another cluster has its address | Right, and [a stated limit](../decisions/irreversible-steps.md#what-cannot-be-decided). The Go clients still call there. |
| `TestProgressWhileFaultsLast` gained `kill` and `pause` | As strict: the seed and the demands are the same. |
| `wide` and the client's two tests of relays ask for snapshot scans | Right: only those are relayed. `wide` keeps its current scans too. |

### Other tests

These were read too.

| change | verdict |
| --- | --- |
| `TestMissedHeartbeatsStartTheClock`, `TestWipedNodeAndItsOldDisk`, `TestOnlyANewStoreDisplacesAnother`, `TestFastClockThatCannotBeOutvotedKnowsIt` | They asserted bugs, and now assert the new outcomes. The last became `TestEarlierOfTwoNewClocksIsTaken`, and the end of `TestNothingAgesByAJump` became `TestClockKeepsUpWithWhatIsCommitted`. |
| `TestStatus` and `TestRemovalsThatCouldOnlyHarmAreRefused` | They moved to `health.TestJudge`, `inquiry.TestDecisions` and `server.TestMarks`, which have more cases. A node that is leaving and down now stays listed until it is retired. |
| `TestAnswerEndsWhatTheAskerSentBefore`, and 13 mutants of R19 | Gone with the old rule's questions. The new rule has more than 20 mutants. |
| `TestAllTheStoresAnswerBeforeTheNextSurvey` | Gone with them. The new survey also avoids counting anew for each answer, and `TestSurveyOfAThousandStoresNeedsThemAllAndCountsThemOnce` is now its successor. |
| `TestScansAskNoMoreThanTheyNeed` allows six requests for two ranges, not four; the fake nodes hold writes back behind a fence | Right: that is the cost of [a linearizable scan](../decisions/scans.md). |
| `TestDeadNodeIsReplacedAndALiveOneRemoved` waits for retirement | Stricter. |
| `TestRacingFoundersMakeOneCluster` runs its rounds in parallel; `TestCopysetsAreFew…` names machines by zone; `TestRequestIDs` gives no birth; `TestNext` and the young cluster's test count joint steps; `node drain db` is no usage error | As strict. Each follows a change of the design. |

## When a survey was found to depend on the order of news

| test | change |
| --- | --- |
| the simulator's gossip | A node that hears that a store is gone also hears of the stores that existed when it was declared so. Each fact used to arrive by its own chance, and the scripts `survey` and `bug_stale_pair` passed by luck: the first forked its range with 8 seeds of 60. Real news is one message with all that its receiver lacks. The one real path that could part the two facts [was closed](../bugs/earlier.md). No script, seed or limit changed. |

A second reader's verdict: **the change is right, but the real code did not yet do what it assumes.** News does: a message has every record that has changed since
the last, and is taken in, saved and turned into a view as a whole. But "the one real path" was one of six.

| How a node first hears that a store has left | As found | Now |
| --- | --- | --- |
| `node remove` tells three other nodes | It named the stores in a status from before the ranges confirmed. | It also names every member of the confirmed ranges. |
| `node remove` tells the leaving node, before those three | It named none, and that node spreads the news. | The same request. |
| The leaving node retires by itself | It noted none. | It notes every member of the confirmed ranges. |
| `node remove --force`, `range recover` | They named none, and might tell another node than the one whose list was checked. | They name every store in that list. |
| A greeting tells a store its own record, alone | It passed that on to nodes that were out of date too. | It ignores a retirement there, and sends no news once it is gone. |
| A node sets its store aside, and declares it gone | It passes on its saved list. | Unchanged. |

`TestStoreTellsNobodyThatItHasLeftWithoutItsSuccessors` reproduces the fifth. The first four were found by reading, and only the receiving end has a test.
The sixth lacks a successor only if the folder is an old copy, which with a second such disk is [beyond any rule](../decisions/recovery-model.md#what-cannot-be-had), or if the successor joined in
the last moments before the damage: the list is saved within about 0.2 s of a change, and nothing waits for that.
The simulator also assumes a little more than is so. It brings all the stores that existed, where the real code brings those known to whoever decided. For the first four
those include a majority of every range, which is all that a survey needs.

## When monotonic clocks were first made wrong

| test | change |
| --- | --- |
| the simulator's seeds with a wrong clock | Half of that clock's jumps also move the node's monotonic clock forwards. The choice has a random source of its own. It is one more fault, and no check or limit changed. |

A second reader's verdict: **stricter, and it had found a bug that was then lost from sight.** Seed 139367 failed once the clocks leapt: a request ID was forgotten after 2.99 s of its 3.
Replacing the Raft library gave every seed another story, and that one passed again with nothing fixed. Replayed on the older code, it led to
[the bug](../bugs/earlier.md#a-leap-of-the-monotonic-clock-expired-a-request-id-early-testleapoftheleadersmonotonicclockexpiresnorequestid), which now has a test that forces it.
A leap wakes no worker that is asleep, so the timers that it makes due fire late in the simulator.

## When the outside check met clusters that change size

| test | change |
| --- | --- |
| the wait for a whole cluster, before a disk is lost or a lasting fault begins, and at the end of every run | It now also needs `seam check` to be complete. With seed 930273008, a storm of three nodes walled one in 2 s after `clone` had killed a voter. Status had not yet noticed the death, as it is allowed not to, and the check was `ok` without that voter. So the storm demanded progress of ranges with one voter of three. No limit, seed or workload changed. |
| scenario `elastic`, which is new | Its first form required a current count of all keys through every member at once, within 30 s of each change. With five members that failed, on a starved machine, while single keys were served. The documents allow such a scan to be refused, and [it is slow there](../decisions/black-box-check.md#wide-scans-in-a-storm). It now requires a snapshot count, which every leader must confirm, and writes and current reads in every lane through every member. The end of every run still requires the current count through each node. |
| drill `disk-full-start` | It now makes a second link to each of the store's files before it fills the disk. It had failed twice with "the store opened": the log is now opened first, and deleted 9 MiB of old segments in a trial by hand, so the disk was no longer full. That is better than waiting, but the drill is about a node that has no room. No limit, seed or workload changed. |
| scenarios `fold` and `fold-one-down`, at full size | `range.max-bytes` is 16 MiB, where it was 1 MiB. They keep 18 MB of history for 30 minutes, and require it to end in one range within 10. A range may now store only [twice `range.max-bytes`](../decisions/archival.md), so with one node down the merging stopped at about 14 ranges, rightly. The number of ranges, the data, the time limit and the demands are unchanged. |

A second reader, who wrote none of the four, judged them.

| change | verdict |
| --- | --- |
| the wait for a whole cluster | Right (read). As a demand it is stricter. Before a fault it only makes true what the fault assumes, since a range with one voter of three is promised no progress. |
| `disk-full-start` | Right, and as strict (read). A node that frees 9 MiB is not on a full disk, and every demand is unchanged. No scenario covers a node that opens with just that much room. |
| `elastic` | **Weaker, and undone.** A snapshot count takes no fences, so nothing required a current scan of many ranges while the members changed. The sentence that allows such a scan to be refused was written together with the change. Every member must again give the current count, all at once and within 30 s, and the new demands stay too. It passed its one run at full size with seed 154297902, on four cores shared with two other clusters; with seven members the step took nearly all of the 30 s. |
| `fold`, `fold-one-down` | **The system was wrong, and the change is undone.** Both had passed with 1 MiB before history counted toward a range's size. The cap now [has a floor](../decisions/archival.md#one-size-that-is-never-too-small), and both pass with 1 MiB. |

The floor changes what three tests of the cap accept. The simulator's check of merges and `TestArchivalWhileAFollowerIsAway` read the cap from the code, so in the latter it is now half the budget, 32 KiB, where it was 16.
`TestHistoryCapsAMerge` gets its old limit from the budget, and has four more cases. `TestRequestRecordsSplitARange` keeps its old limit.

A second reader found the two tests right: each follows the cap that is documented, and the mutants `size merged` and `size joined` are still caught. **The simulator's check had become weaker.**
Its old limit had also bounded live data and request records, which still may not exceed twice `range.max-bytes`. It checks that again.

One run each of `fold-one-down` and `scattered-one-down` failed with the floor, while other work had filled the machine's disk: the nodes logged that, and refused writes. Both passed with the same seed once it had room.

## When drills became scenarios

There were 15 scenarios and 33 drills. They shared a runner, but had a list, a command and a test each, and told the restart and forgetful
stories twice. There is now one list of 50 scenarios: those 48, and two cases that each load had lacked. `seam-chaos drill` is gone.
No seed, rate, limit or setting changed, and `.ci/run` plays what it did, and one small case more.

A second reader compared every line that the change removed with every line that it added, and found it as strict (read). No limit, rate or setting differs, each story keeps its
steps and its ending, and `go test` plays the same ones at the same sizes.

Another went through the old and the new code case by case, and agrees (read). All 48 are there. `make test` plays the 15 that it did and `forgetful-wiped`, and `make test-system` the same four at full size, with the
same seed and rate. The only differences are those in the tables below. `fsync` now also reads the ledger back when it cannot make syncs fail.

### The stories that were joined

Each is written once, in `scenario_outage.go`, and played under each load in a run of its own. Both loads at once would have been a third workload, and the
checker's writes would have counted towards the 2,000 that the ledger must have at stake. All have three nodes behind proxies and `range.merge-after=1h`.

| | Under the checker's load (`recorded`) | Under the ledger (`withLedger`) |
| --- | --- | --- |
| Probed ranges | 200, or 8 when small | 20, beside the ledger's 50 |
| A forgetful majority must refuse for | 30 s, or 5 s when small | 15 s |
| "Commits" means | a write to each probed range | 2,000 more writes |
| The end | the runner's: serving in 30 s, whole in a minute | rebuilt within 5 minutes, 2,000 more writes, no wrong answer, and then the runner's |

The ledger's ending was not given to the checker's load, since its five minutes would have come before the runner's clock starts, and loosened that limit.

| Before | Now | Difference |
| --- | --- | --- |
| scenario `restart` | `restart` | One more write to each probed range, between the return of A and the reboot of all. |
| drill `restart` | `restart-ledger` | None. |
| scenarios `forgetful`, `forgetful-reboot` | the same names | Each probed range is written twice while C is cut off, not once. |
| scenario `forgetful-wiped` (with a reboot) | `forgetful-wiped-reboot` | The same. |
| drills `forgetful`, `forgetful-reboot`, `forgetful-wiped` (without a reboot) | the same names and `-ledger` | None, but a step that fails now ends the story before the next. |
| | `forgetful-wiped` | New: an empty disk without a reboot, under the checker's load. |
| | `forgetful-wiped-reboot-ledger` | New: an empty disk and a reboot, under the ledger. |
| drill `undecided` | `undecided` | None. It uses `withLedger`, and still requires 10 s of refusal. |

### The stories that stayed as they were

Their functions were renamed and moved. `disk-all-full`, `disk-needed` and `fsync` now start and end the ledger through `duringLedger`, and `wide`,
`large-values` and `dated-ids` look up their faults after their callers start. `TestDrills` is `TestLongScenarios`.

Below, a pair such as 200/8 is the full size and the small one. *Checker* is the recorded workload, with a demand for successes of every class.
*Ledger n* is the ledger on n ranges, in which no request may fail unless it has a †. *Storm* settings are `StormSettings`, and *still* is
`range.merge-after=1h`. Nodes are behind proxies unless they are *direct*. Every run ends with all the checks; a wait for the cluster to rearrange itself has 5 minutes.

| Name | Was a | Suite | Cluster and settings | Load | Story, limits and demands |
| --- | --- | --- | --- | --- | --- |
| `load` | scenario | Quick | 5; ranges of 512/64 KiB | checker; 1,000,000/10,000 keys | Kill, pause, kill all. At least 200/20 ranges, and half as many splits. |
| `snapshot` | scenario | Quick | 3; 8 log entries; 4 MiB/256 KiB | checker; 200,000/3,000 keys | A node returns by at least one snapshot, and serves when another dies. |
| `fold`, `fold-one-down` | scenario | Quick | 3; 16/1 MiB; merge after 1 s; 8 entries; history 30 min | checker; 2,000/60 ranges | At most one is left in 10/1 min; 90% merges. With one down: half as many subsumptions, and it answers reads as it returns. |
| `merge-pause` | scenario | Quick | 3; still | 8 writers | 200/10 merges, and no write fails. The pause is measured against 100 ms. |
| `failover` | scenario | Quick | 3; still | 2,000/30 idle ranges | 6/2 kills and freezes in turn; every range takes a write. The time is measured against 5 s. |
| `reboot-in-turn` | scenario | Quick | 4/3; storm | checker; reshaping | 8/1 rounds. Every lane serves while a node is down; ready in 30 s; a split. |
| `wide` | scenario | Quick | 27/3; storm at 8 KiB | checker; reshaping; wide counts | 10/1 faults for 2/0 min; 50/1 counts through each API; 200/1 splits. |
| `large-values` | scenario | Quick | 3; 16 entries; history 10 s; dead after 5 s | bursts at 1 MB values | 7/2 faults for 1/0 min; 500/20 puts; a snapshot. |
| `elastic` | scenario | Quick | 1, 7/4, 3, 7/4; storm | checker; reshaping | A fault in each change; all serve in 30 s after each; a split, a merge, 7/4 snapshots, a harmed packet. |
| `dated-ids` | scenario | Quick | 3; storm; IDs and history 2 s | repeated adds | 7/2 faults for 60/15 s; 500/50 adds; at full size an ID is forgotten. |
| `spread` | drill | Manual | 8 direct, 4 machines, 2 zones; still; dead after 5 s | ledger 100 | Each range is in both zones and on three machines, before and after a machine dies. |
| `rebuild` | drill | System | 5 direct; still; dead after 15 s | ledger 200 | Rebuilt, but not before 15 s; balanced after the return. |
| `twitchy` | drill | Manual | 5 direct; dead after 1 s; merge after 2 s | ledger 60, archiving; checker | Each node dies, is replaced and returns. |
| `grow` | drill | Manual | 3, 12, 3 direct; 3 zones; still | ledger 400 | Balanced; at most a twentieth moves in 30 s; nine are removed at once. |
| `scattered`, `scattered-one-down` | drill | Manual, System | 9 direct; 1 MiB; merge after 1 s; dead after 1 h | ledger 20; 400 ranges | Up to 20 merges by hand across stores; at most one emptied range is left. |
| `heat` | drill | Manual | 3 direct; split at 400 ops/s; merge after 3 s | ledger 1, at 4,000 ops/s | At least 8 splits; at most 3 merges through a dip; then all merge. |
| `rolling` | drill | System | 3 direct; merge after 2 s | ledger 200, archiving | SIGTERM to each node, twice; clean exits. |
| `sleepers` | drill | Manual | 3 direct; still | ledger 10; 4,000 idle ranges | A kill and a freeze: leaders in 5 s, 1.25 elections each; a return causes no failover. |
| `one-way` | drill | Manual | 3; still | ledger 100 | The same demands, for a node that cannot send and one that cannot receive. |
| `zone` | drill | Manual | 12, 3 zones; still | ledger 100 | Cut for 3, 8 and 14 s; no range with a majority is called unavailable. |
| `returns` | drill | Manual | 3 direct; still | ledger 100 | Wiped, restored, restored and rebooted, each 2,000 writes behind; the restored two serve alone. |
| `overload`, `overload-starved`, `overload-etcd` | drill | Manual | 3 direct on one core, with 0, 12 and 12 busy loops; still; 512 MiB | ledger 24 †, at three times the peak for 20 s | 70% of the peak and of its writes; within memory; no failover; the driver lags under 250 ms. |
| `overload-etcd-crowd` | drill | Manual | the same, without loops | ledger 24 †, 8,192 callers, three times | The same, and each crowd against the peaks beside it. |
| `overload-large`, `overload-large-etcd` | drill | Manual | 3 direct; still; 512 MiB | up to 2,048 callers of 1 MiB, 8 s for each kind | Some of each kind are served; within memory. |
| `disk-hung` | drill | Manual | 3 direct; still | ledger 100 | The demands of `sleepers`, for a frozen file system. |
| `disk-one-full` | drill | Manual | 3, then 4, direct; still; one disk of 512 MiB | ledger 50; 500 MB | The full node stays up and leads nothing; whole with a fourth. |
| `disk-all-full` | drill | Manual | 3 direct; still; disks of 512 MiB | ledger 20 †; 50 ranges | No put for 3 s and 10 s; deletes and reads when nearly full; recovers twice. |
| `disk-needed` | drill | Manual | 3, then 4, direct; still; dead after 5 s | ledger 20 †; 50 ranges | Deletes and reads within 20 s; puts with a fourth; the store never fails. |
| `disk-full-start` | drill | Manual | 3 direct; still | ledger 20 | Idle for 20 s; stops in 5 s; opens when there is room; not set aside. |
| `fsync` | drill | Manual | 3 direct, one dead; still | ledger 20 †; 20 ranges | No put for 8 s; the store reopens and serves. |
| `corrupt` | drill | System | 3; still; checks every 5 s; 256 MiB | ledger 20; 4,000 keys | Log, table, snapshot, entry and replica: each is found, and nothing garbled on the wire is stored. |
| `clocks`, `clocks-all` | drill | Manual | 3 direct; merge after 2 s | ledger 30, archiving; checker | 9 and 4 jumps of an hour; 99% of follower reads are answered. |
| `clocks-storm` | drill | Manual | 3; storm; IDs 45 s | checker; reshaping | 2 min with a clock three years off; no write is over 2 s ahead. |

Some look alike, and were left apart because each would lose something in the other's cluster. `failover` has no traffic to wake its ranges, and `sleepers` needs a balanced
cluster to count elections. `fold` has every range on the same stores, and `scattered` has not. `elastic` strikes during each change, and in `grow` no request may fail.
`reboot-in-turn` kills, and `rolling` asks.

The benchmark keeps its own launcher. It also starts etcd and older builds, pins them, and accounts for their CPU and memory, so it shares only about 30 lines' worth with
`internal/ops/local`. Its module also builds etcd, and importing Seam's would move etcd from gRPC 1.83.2 to 1.86.0, which changes what Seam is measured against.

### The first runs

Each ran once with seed 1, on three or four cores of a busy machine. All 16 `Quick` scenarios passed at their small size, and the ten joined ones and `undecided` at full size.
Seven runs met a machine whose own disk had filled, and were made again. Two scenarios that were not joined failed, and neither test was changed.

- **`corrupt`** stopped at its last step. The wrong replica was found within seconds, but the range stayed disputed and nobody was named. Another replica had been refilled by snapshot
  three seconds before, so this looks like R22: no agreeing check had yet made the two good copies independent. That cause is not confirmed.
- **`zone`** had 26 ranges called unavailable as its third outage healed. Its twelve nodes shared three cores with another cluster, and writes took up to 5 s. No request failed. The cause is not known.

## When rebuilt ranges stopped releasing what was kept

`TestDamagedStoresOutlastTheRecoveryThatGaveUpTheirWrites` and `TestCopyOutlastsARecoveryOfItsKeys` each also demanded that data from after the recovery be deleted.
[That is no longer promised](../decisions/copies.md#wrong-guesses). The second now demands that it stays. The first used that deletion to know that the node had looked at its folders, and
now waits for two such looks, seven seconds, before the same check.

A second reader found both right. The mutants `R21 kept-past-recovery` and `operator copy-outlasts-a-recovery` are still caught. On a starved machine the seven seconds could pass without a look,
and the first test would then pass and show nothing; the second does not depend on time.

## The time to balance with stale facts

`TestGrowWithStalerFactsAndSlowSnapshots` ran one seed of the placement model, and wanted balance in 240 s. Making promotions wait for gossip took that seed from 203 s to 275 s.
Over 32 seeds the mean was 234 s before and 228 s after, with 8 and 5 seeds over the bound. The mean of the moves was 2,485 and 2,486, with one seed over their bound of 2,700 each time.
So the test passed or failed by luck. It now runs seeds 1 to 9, and holds the medians to the same bounds. That is weaker in one way: a single bad run no longer fails it.

## A wrong replica just after a refill

`corrupt` made one replica wrong three seconds after another had been refilled by snapshot, and demanded that the wrong one be named and rebuilt. Under R22 the refilled
replica is no second opinion until a check has agreed, so the range is rightly left disputed. A leader does ask for a check after each snapshot, but checks are paced at 4 MB a second.
The scenario now waits for three checks a range before that last step. Its demands are the same.

A second reader finds it right, and as strict (read): the old step demanded what R22 forbids. The wait counts checks in all ranges together, so it does not prove that each had one; if one did not, the
scenario fails rather than passes. No real process now plays a wrong replica beside an unchecked copy. The script `copy_is_no_second_opinion` plays a case of that rule.
A second reader agrees that one seed showed little, and that medians notice a general slowing better. But it was **weaker** as said, and seed 1 does not meet the old bound. Each run must now also
stay within 360 s and 2,925 moves; those were chosen after seeing the nine, whose worst are 287 s and 2,733. The eight new runs also get the check that the first three stores balance in 15 s.

## When messages and tasks were renamed

Scripts find packets and tasks by their descriptions, so a new name could leave a rule that matches nothing, and a count of 0 that shows nothing. A second reader had every `hold`, `drop`, `watch` and `stall`
note whether it ever matched, and ran the scripts and scenario tests just before the renaming and just after. Both times there were 182 distinct rules, and the same 14 never matched. Two of those are counts that must be 0, and their patterns fit what the simulator
prints. The other twelve keep away things that do not happen in that run.

`TestYoungClusterSpreadsAsItSplitsAndNoTransferFails` counts a reworded line of the log. With every request to take over ignored, it fails with 465 of them. **Nothing became weaker.**

## When Seam's own Raft replaced the library

A reviewer who had not written the change read these, and ran the old script on the new code.

| change | verdict |
| --- | --- |
| `returning_disks`: two refusals say "no majority is reachable", and not "it has no leader" | As strict. A leader used to step down when a follower had forgotten entries, since the library could not forget them too. Now it stays, and still refuses the write. |
| `returning_disks`: snapshot offers are dropped in one story, and a step is added | Stricter. The leader that stays sends a snapshot, so the old script no longer met an uninitialized replica. Dropping the offers restores that case, and the new step expects just what the old script now prints. The three mutants that name the script are caught. |
| `halt_test` has no entry of an unknown type | As strict: entries have no type. An unknown first byte and an unknown kind of member change are still tried. |
| raftlog's tests no longer read outside the log, or give entries types | As strict for what remains. Reading outside the log is now the caller's bug, and each of the three callers checks its bounds. The model still compares every term and every byte after a crash. |
| The mutant `R19 released` is gone | Sound. One function now counts acknowledgements, early or late, and `R19 withheld` covers it and is caught. |
| The mutant `R19 new-term` is gone | Sound. The leader now forgets what an earlier incarnation matched, which `R19 match` covers and is caught. |

## A cluster in two parts, and a client that reaches both

On five machines, with two cut off from the other three for 12 s, the check on status failed: every node said that ranges were unavailable, and the client read them all. Each side had
the majority of some ranges, and the client alone could reach both. No node could have known better. The check now excuses that alarm only while every node counts at least two of the
nodes that answer as not live. With one node cut off or any number dead, it demands what it did.

A reviewer who had not written the change read it, and did not repeat the run. The old check was wrong for that case, and the new one still fails a node that says all is well
when it is not. But it is **not quite as strict**: the evidence of two parts is the nodes' own count of live nodes, and not what the test did to the network. If a bug made every
node count two healthy peers as not live, or the metric were renamed and so read as 0, the false alarm would now be excused. To close that, the test must know of the partition itself.
So the excuse now holds only for `seam-chaos record`, whose faults somebody else makes. Every run with its own network demands what it did.

A second reader read that last change, and ran nothing. A run that starts its own cluster is **as strict as at first**, since the excuse can never apply to it. `record` is still weaker
in the way described: it trusts the nodes' own counts, and a missing metric excuses every false alarm.

## Two tests that ended too soon

The small `reboot-in-turn` was once over in 1.1 s, with one successful swap where it demands two. It now goes on rebooting for at least five seconds, with the same demands.
`TestSecondCopySetAsideSparesTheFirst` once took the old store's status for the new one's, and damaged a node that had yet to join. That node rightly refused to start. The test now waits
for the new store. `TestForcedRemovalThatWaitsAsksAgain` likewise now waits for three voters that are not joint before it begins.

A second reader read these three, and ran nothing. Each old test was wrong, and no assertion changed.

- **`reboot-in-turn`** is as strict about safety, and reboots at least as often. Its minimum counts now have five seconds to be met, so as a floor on speed they are looser. They are there to show that the workload ran.
- **`TestSecondCopySetAsideSparesTheFirst`** is as strict. It still demands two copies, and now also that the first replacement joins.
- **`TestForcedRemovalThatWaitsAsksAgain`** is as strict. The wait comes before any fault, and a refusal of the first removal still fails the test. That the range was joint in the failed run is known only from the refusal's message.

## A proxy that stopped accepting

The fault tests' proxy stopped accepting connections for good at any error, so a node stayed cut off after the network had healed. It now stops only when it is closed, and otherwise tries again after 10 ms.

A second reader read it, and ran nothing. The old loop was wrong, and the tests are **as strict**: no fault, limit or demand changed. But the error is not logged. That descriptors ran out is a guess,
and if nodes opened too many connections, the proxy would now hide it.

## The storms that delay threads

The `threads-*` scenarios were [changed twice](../decisions/delayed-threads.md#wrong-guesses) after failing, before they were first committed. A second reader read the present form and that account, since the earlier forms are not in the history, and ran nothing.

- **The delays end with the other faults.** Right. Recovery is promised once faults end, and the delays are a fault. Answers given during them are still checked. Nothing shows that a count of all keys can finish while they last.
- **The engine's aim has 50 delays a second, not 150, and memtables of 1 MiB, not 128 KiB.** The old form was wrong, since it failed for too little work, which says nothing about a race. The checker's minimum was kept.
  But the new one is **not as strict**: it has a third of the delays, and fills its memtables less often. It caught each of its two planted races in one run of two, so a pass shows little.
  The size of the memtables is set for half of the processes in all five scenarios, so that change is not the engine aim's alone.

## The archival scenarios and the race detector

`scenario/archive_test.go` now has the build tag `!race`. It uses `live` and `doAll` from `staging_test.go`, which has that tag, so the package's tests could not compile under the race detector.

A second reader read it, and ran nothing. It is right, and **as strict**: `make test` runs these tests unchanged, and the package's other tests can be built with the detector again.
The archival scenarios themselves are not run under it. Each simulation has one goroutine, so little is lost.

## The storms on a cold disk

Both were changed after failing, before they were first committed. Neither failure was a wrong answer.

- `cold` demanded 100 fetches of a counter that the runner did not yet collect. It collects it now, and the demand stands.
- `threads-fetch` held threads for up to 300 ms anywhere in `replica/fetch.go` and in a lookup. Nineteen delays in twenty fell outside the fetch's own task, mostly on workers and connections' readers,
  and the run failed for too little work. It now has the rate and the length of the engine's aim, 50 a second and 50 ms, so its delays are shorter than at first. Long fetches are the simulator's job.

When reads of one key moved from `eval/read.go` to `replica/fetch.go`, the gate's aim was moved with them.

A second reader who had not written the change found `cold` **as strict**: the runner was wrong, and no demand changed. The gate's aim names the same lookup. But `threads-fetch` was **weaker**: its delays
were cut to a sixth when only their place was wrong, so no real process had a fetch that outlasted a merge or a snapshot by much. `threads-long-fetch` now holds `runFetch` alone for up to 300 ms, with the
same demands. It, `threads-fetch` and `cold` each passed their one run, with seed 1 on a very busy machine; the first had 1,106 delays and 18 subsumptions.
With the mutant `R24 fetch-answers-nothing` planted, `threads-fetch` failed with a stale read and `threads-long-fetch` passed, in one run each. So the short aim does find faults, and a pass of either shows little.

## Slow nodes

Each of these follows a change in what the product is meant to do.

- **The storms deal two more faults,** a starved node and a stuttering one, and there is one more lasting fault. Every seed's story shifts. No limit or check changed.
- **A still cluster avoids nobody.** Scripts run with `Config.Still`, which kept every store from counting as slow by hiding its counts from gossip. Stores now judge
  themselves without gossip, so it sets `node.slow-factor=0` as well. Otherwise the leader in `slow_leader` would leave, and its reads would test nothing. No transcript changed.
- **`TestLeaderAgreesWithTheLibrary`** expects a leader's commit index to be the library's, but no higher than its own disk has synced. It is still an exact comparison.
- **The client's tests on a fake cluster do not time its nodes,** but for those of hedging itself. A hedge answered the read in `TestFollowerReadsLeaveALateNode` before the node was found late, and on a busy
  machine one added an attempt to those that `TestFollowerReadsChooseTheirReplica` counts. Their assertions are unchanged.
- **Placement's tests** say that a store sheds its leaders, where they gave it a long delay. It must now lose them in 2 s, not 40. That a cluster which is slow as a whole
  moves nothing is tested where it is now decided: in `peers`, and in the simulator.

A second reader who had not written the change checked each of these.

| change | verdict |
| --- | --- |
| two more faults | Wider. Each of the old faults is drawn a little less often for a seed. |
| `Config.Still` | As strict. Without the setting, `slow_leader` is the only script that changes: its reads are redirected, and so test nothing. The storms and `limp_test.go` run with the judging on. |
| `TestLeaderAgreesWithTheLibrary` | As strict, but it took the term's first index from the code under test. It now works that out itself. It failed when a leader ignored its own disk, counted an earlier term's entry, or needed no quorum. |
| the client's fake cluster | Right (read). The tests were about routing, and raced a timer. Only `hedge_test.go` now has hedges and routing together. |
| placement | As strict (read), and `TestNobodyIsAvoidedWhenAllAreSlow` has the case that left. The load at which a range splits, and one case of `TestShedding`, also changed with their policies. |

## The oracle for transactions

It was changed three times after it failed on its first seeds. None of the changes touches a run without transactions.

- A read of bounds that asks for a replica's account of itself is no longer held to real time. It is how `seam node remove` and `seam range recover`
  confirm a descriptor, it returns no data, and it must not wait for a hold whose home is lost.
- A range's answer to a snapshot scan was judged as linearizable, which it used to be by accident. It now waits only for the holds that it finds on
  arrival. It must still be no earlier than any write or transaction that was acknowledged before it began.
- A caller could be told of a replay before any store had been heard to commit the transaction. The oracle now learns the outcome from the record of the request ID too.

A second reader who had not written the change found the old oracle wrong each time, but **two of the three replacements too loose**. `TestVerdicts` has three new wrong histories, all of which it had let by.

- **Descriptors.** Once any transaction had begun, such a read was excused altogether, so a deposed leader could have confirmed a descriptor unnoticed. It must again be no earlier than any
  plain write that was acknowledged, and any version that was read, before it began. Only what a transaction's home alone has vouched for is excused.
- **Snapshot scans.** Right: they are not promised to be linearizable. With their wait for holds taken out, the fifth of the test's seeds fails as stale. The excuse is now only for a read of bounds, as in the gate.
- **Replays.** The record was believed even if no Commit had been sent, or every attempt had aborted. Some attempt must now be in doubt or committed, and it is a failure if the last of them is later said to have aborted.

The stricter oracle passed 1,500 new seeds, with about 180,000 transactions and 22,000 replays.

Two scripts had also lost something when transactions began to queue. `txn_waiting` had dropped its story of a slow coordinator, and `txn_reads` had put a recent read off by 120 ms. Both are back, and pass.

## The witnessed read

- The storms' callers now send half of their current reads of one key with a witness, so every seed tells a new story. An answer that comes with a claim is judged once a word has borne it out. No limit or check changed.
- The model's new judge of such reads [reported two answers that were not stale](../decisions/witnessed-reads.md#the-model), and was mended (`cf51454`). The guard that needs the mended clause, that a frozen range answers no read, still gives a counterexample.
- One of its new searches, of a split with a restore and two elections, was too large to finish. It is now two searches, which together are **less strict** (`73ce0a1`).

A second reader who had not written the change found the storms **as strict** (read): an answer that no word bears out reaches no caller, and half of the time every node is asked, to give a stale one its best chance.
The old judge was wrong, since a right half that is born after a read began has missed nothing. The mended one still finds the stale read of a frozen range.

The divided search is still **less strict**, as its bounds are not exhausted. They now get 2,000 random walks in every run of the tests, and 200,000 in `make model`. The same test
requires the 2,000 to find the fault when each of three guards is taken out. Walks did not find it when a split left out the records of incarnations, and whether those bounds can show that is not known.

## An heir after many reboots

`TestVet` expected a process with a high tenure and no known predecessor to be believed when it said that a store was gone. A backup that has been restarted often looks the same, and had
originals set aside. The case now expects a refusal, and a new one expects such processes to be admitted if nobody is newly gone.

A second reader who had not written the change finds it right, and **stricter** about safety (read): the old case demanded belief in what a recovered backup can also say. The price is that a true heir with so long a past is refused too.

## One pool for clients' memory

The overload scenarios are unchanged. These unit tests described the budgets that the pool replaced, and changed with them.

- `TestLargeFrameWaitsForRoomAndSmallOnesDoNot` and `TestUnfinishedRequestsAreBounded` required that announcements shut others out, which was the bug. `TestUnfinishedFramesShutNobodyOut`,
  `TestAnnouncementsLimitOnlyTheirOwnConnection` and `TestHostileClientsShutNobodyOut` take their place.
- `TestClientThatGrantsNothingIsShed` has a pool of 2 MiB where it had a budget of 1 MiB. `TestStreamsAreBoundedThoughTheyAreReset` has a pool that is large enough for its 32,768 calls.
- `expectNothingHeld` allows 128 KiB for each stream that is still open. The `rpc` fixture no longer checks at its end that nothing is counted, since closing an account gives all back; one test checks it before closing.
- The largest response on a node of 256 MiB is 48 MiB, and was 64.

A second reader who had not written the change agrees that the two replaced tests demanded the bug, and that the new sizes follow the pool's rules (read). But three checks for leaks had become **weaker**, and a leak now gets a
connection that lasts dropped.

- The `rpc` fixture again checks every connection as it ends, by its own count, before the account is closed. A planted leak of an unfinished request's bytes fails that check, and no other in the three tests that were run.
- `expectNothingHeld` again demands 0 of a client that uses frames. It keeps the allowance only for an open gRPC stream, which does hold its handler and its last message.
- The etcd API's test of its budget had been deleted with nothing in its place. It is back, on the pool.

## Vetting

- The simulator vets new processes, as if no original ever answered. It first let originals refute their copies, and [one seed in fifty did not settle](../decisions/copies.md#wrong-guesses).
- `TestDisownedStoreIsTheOperatorsToDelete` and `TestStoreThatWasInADisputeIsTheOperatorsToDelete` became `TestOnlyAReleasedStoreIsDeleted`, since a store is now kept unless it is released.

A second reader who had not written the change read both. The simulator's first form was wrong, since a refuted copy exits. What it has is more than before, but no seed plays a refutation, which only the tests of
`membership` and `node` do. The test of deletion is **as strict** for the folder. Which stores are released is now the node's decision, and the mutant `operator only-the-current-is-released` names its test.

## Transactions in every storm

The storms' workload has more callers, which send transactions at a quarter of its rate, and one more that splits and merges among their keys. The other callers, their
seeds, the faults and the limits are as they were, and there are new demands and a new check, `holds`. The new callers write the same accounts, so more swaps are refused.
The scenario `bank` was made harder twice after its first commit: some reads take a range's time ahead, and its rate is at least 2,000.

A second reader who had not written the change finds it **stricter** (read). The checker's looser order for adds that commute applies only to counters that a transaction has added to, and those are keys of their own.
The old callers' counters are judged as they were, and their minimum counts stand. `cold` and `threads-long-fetch` passed with the new demands.

## Lineages

`TestRecoverFromOneSurvivor` expected the two lost disks to be set aside, and their nodes to rejoin by themselves. A node that [a recovery left behind](../decisions/copies.md#a-recovery-begins-a-lineage) now exits instead.
The test starts both together as before, and demands that both exit with their stores in place, twice, while every read gives the new value. It then empties their folders, and makes the same
demands as before.

A second reader who had not written the change finds it **as strict** (read), for behavior that was changed on purpose. The two old disks still start together, while reads are checked, and no later demand was dropped.

## Seeds whose stories shifted

New faults and witnessed reads gave every seed another story, so a seed that failed and now passes shows nothing. Two had failed, and were fixed on code that no longer told their stories.
A second reader who had not written the change replayed each on the commit where it failed, and then with its fix alone applied.

| seed | fails at | with the fix |
| --- | --- | --- |
| 139367 | `ba62430`: a range is 2.505 s ahead | With `7dba346`, it passes. |
| 8000202396 | `64fb030`: a split makes no progress | With `a47e65f`, it passes. The learner is given up on after 4 s, and the same range splits at the same key. |

## Smaller changes in the engine's tests

A second reader who had not written the change went through the other changes to existing tests, and found nothing looser.

- `TestSmallInstallsStayInTheMemTable` counts flushes from after `Open`, since a new engine now flushes once to leave its first log. It is **as strict**: with every install ingested, it counts 396 more.
- The tests of rebuilding the filter of all keys went with that filter. The test of a scan beside an unlisted table moved to `pointread`, with its mutant.

## Decisions must be closed

The check `holds` now also fails if `seam_txn_open_decisions` stays above 0 for a minute after the cluster has settled, and `no-exit` fails for a halted replica in `record` as it did in a storm.
Nothing was loosened. [A second reader](#a-second-reader-on-the-rest) has checked this.

## A second copy set aside, on a machine that is short of room

`TestSecondCopySetAsideSparesTheFirst` failed under the race detector on a machine whose disk had 16% free. Below a quarter, a node deletes a copy once every range can do without it, and the slow run left it time to.
The test now has a disk that reports half of its room free, and asserts what it did before. The store's stepped tests also read a store's failure atomically now, since the engine's own goroutines may report one.

A second reader who had not written the change agreed. With a pause of 8 s the old test fails at 16% free and passes at 50%, and the new one fails when a planted bug overwrites the first copy.

## Two storms that failed now and then

A patch was offered for each. A second reader who had not written it took neither as it stood.

**`TestStormOfSlowNodes`** demands one span delete through each API. The lanes reach their first together, after some 200 appends, and chance picks the API of each. A slow run has few or none through one of them.
The patch had every worker of every run send span deletes from its start until one succeeded. That is **less strict**: the 12 or more successes of the first calm second would meet the demand
of a storm of two minutes, and a short storm would pass though span deletes never worked after its first fault. What was taken is narrower. Only a storm with no duration does it, only once the first
ordinary span delete has been sent, and only until one has succeeded through that API. So no success counts that comes earlier than one could before, no demand changed, and longer runs send what they did.
The narrower form is that reader's own.

**`rebuild`** waits five minutes for even leaders, which a node that is avoided as slow does not get. The patch set `node.slow-factor=0`. That is **less strict**, and was not taken: no other scenario
that CI runs shows that a node which was given up on and filled again gets its leaders with avoidance on. The failures were all on crowded cores. The scenario is as it was, and needs cores of its own.

Another reader has since checked the narrower form of the span deletes, by reading. It changes no demand and no checker, and sends nothing new before the first ordinary span delete or in a run with a duration.
It does change the workload: a brief storm now tries until one succeeds through each API, so it would no longer fail by chance if only most of them were refused. One in which they never succeed still fails.

## The last changes

A second reader who had written none of these judged them by reading, and ran none of them.

**Other syncs wait for the failed one** (`ddf59e4`). This is **as strict** for what the test claims: one failed fsync, a power cut, and no write lost. It does change the timing, since a second sync
can no longer meet the fault by chance. But the failure was in the set-up, which still demands EIO, and no check changed. That another sync caused it is an inference.

**A read-only disk is mounted again** (`1b45f20`). This is **less strict** in the runs where it acts. The test used to demand that a node recover unaided, and now restarts it, which also forgets whether it had given up.
No node could write to such a disk, so the old demand was wrong there, and the same store and every write are still demanded. But the node is killed at once, not after the 10 s,
so the test no longer shows that a node which stays on a read-only disk keeps its store. Nor does it log that it took this path. Waiting before the remount would restore the first.

**CI runs the system tests, and the storms under the race detector, alone** (`ddf59e4`, `1b45f20`). The same tests run with the same limits, workloads and seeds, so the rule's letter is kept.
But the conditions were eased because tests failed, and that fixes nothing. The failure of `elastic` has no shown cause and may be a regression, which a pass alone does not rule out.

**A disk below what is kept free is expected to fail** (`01c5191`). This is **less strict**, and no replacement that the rule allows: a test that had to pass now cannot fail CI. Its body is unchanged, and the README lists the bug,
so it is an open failure, declared. The mark also excuses any other failure, such as lost keys or an overfilled disk, and it is not proved that the hangs are that bug's.

**Level 0 is judged by its depth** (`41fbf14`). This is a fix to the engine, with a new test, and no test's limit changed. Tests that ask `Overloaded` or `sublevels` now get a count that can be lower,
which is what the fix means to do. Nothing bounds the number of sublevels any more, as long as they are shallow.

**The lock in the disk's meter** (`9aead32`). This is **as strict**. It keeps out only a measurement that began before the disk was shrunk, and every later one counts toward the same limit.
The race is real by reading. That it caused the peak that was seen is not shown.

**Reading back after a repeat gets no answer** (`6846e3f`). This is **as strict**, and tells more. The repeat's error is kept and still fails the run, and the checker now gets the final reads too.

The remount now comes after the wait and its checks, as the reader asked, and is logged.

## Changes that had no verdict

A second reader who had written none of these compared each with its form at `59bf68e`.

| change | verdict |
| --- | --- |
| `chaos/scenario_threads.go` lost the lines that made the nodes' plan of delays, and the file that stops them | **As strict.** They moved into two functions. The plan, the files' names, the 20 s, the faults and the demands are the same, and the delays end at the same point. |
| `chaos/run.go` lost the lines that wrote the history | **As strict.** They moved into `writeFile`, and a failure to create, write or close, or a canceled run, still fails. The rest adds certificates and findings. |
| The fake store in `server/stream_test.go` has `Time` and `GuessTime` for `Now` | **As strict.** It follows the store's interface, and is sure of the same time unless a new test says otherwise. Every fixture but one has the same plan for memory. |
| That one, `TestExcessIsRefusedEarly`, has the pool of the smallest real node | **As strict** for the budget, which it is about: the limits on what is admitted and returned are the same, and it also demands that status is told. It never meant to test the pool. |
| `etcdapi/model_test.go` repeats a serializable read that a lagging replica refuses | **As strict** for answers: each is compared as before, and a stream is begun afresh, so no chunk of a refused try counts. It is **looser** in letting a replica lag for 10 s and not 30 ms, which was a speed. |

The same reader made two tests stricter that had become looser.

- `TestStartRefusesWithAClearError` took any of its seven errors from a node that had started and then exited. Six must again come from the start itself. The seventh, which needs the seeds' answer, may come later only if the start has waited its 500 ms for them.
- `TestWipedNodeAndItsOldDisk` ran `init` only once the node had rejoined, when nothing could go wrong. It runs it at once again, so a founding that is under way must give way to the peers' call.
  Only the second that `init` allows them is stretched, and `TestNoPromiseBeforeOldPeersCouldHaveCalled` holds that.

A third reader checked those two against `59bf68e`, and the model's test again.

- `TestStartRefusesWithAClearError` is **as strict**, but for the seeds' late answer, which was a speed. The same error is still demanded, from a node that exits.
- `TestWipedNodeAndItsOldDisk` is **as strict** about the outcome. It no longer shows that the peers call within the second, which was a speed too. With no seeds, nothing else reads the time that it changes.
- `etcdapi/model_test.go` cannot be as it was. A follower that lags by 30 ms refuses by design, and P38 keeps the node from asking another, so the old test failed whenever a thread was held up for that long.
  That a follower asks for the timestamp and gets it without a retry is held by the simulator's scripts, whose clock is exact.

## Changes to how CI runs

A second reader who had written none of these read each.

| change | verdict |
| --- | --- |
| More storms at once where they have the machine (`b811695`) | **As strict.** No limit, workload or seed changed. On 32 cores it is six for three, so each has less room, and the linters now run beside only tests that cannot fail. |
| Fewer tries under `-short`, and more tests side by side, in `mvcc` (`3fbddd0`) | **As strict** in `make test`, which still makes 500 tries. It is **weaker** under the race detector, which sees 50, in a test whose subject is a race between goroutines. That was done for time, not after a failure. The tests that now run side by side have their own engines and disks, and count blocks, not time. |
| Two skips removed, and a probe before the tests on loop devices (`2e0cf4e`) | **Stricter** for the client's two tests. `TestNearlyEmptyAccountsGetOverOneBurst` now fails on a machine that cannot carry 1,000 transfers a second. The probe skips where the set-up used to fail, but it runs none of Seam's code, so it can hide no bug. |
| `901ca3c` | It changed only the journal. |

## The last changes

A second reader who had written none of these read each.

| change | verdict |
| --- | --- |
| The script `unrecorded_words` (`998a980`) | **Stricter.** It held an index that no longer occurred, and now cannot go on until it has held something. Its expected output is the same. |
| `TestAnyFlippedBitEndsTheConnection` (`998a980`) | **Stricter.** The same bits are flipped in frames of the same sizes, and now only a checksum can refuse them. |
| `forger` leaves the bounds of routes out of its search for leaks (`15c0698`) | **Narrower, and rightly.** The guide already said that a limited client learns where ranges begin. Only those two fields are cleared, so a label in any row, message or other field still fails. The scenario has two more faults. |
| The replay's judge allows for unanswered writes (`b678463`) | **As strict.** It guesses only at writes that have already failed the run as `replay-undecided`, so no run that failed can pass. With none, it judges as before. A guess could explain away a real wrong answer in such a run's report. |
| `TestCopyOfAWholeClusterStaysApart` (`9936e7f`) | **As strict** about the originals, but over [fewer kinds of meeting](../bugs/bug-backups-keep-serving.md#changed-tests). |

## Three files that had lost lines

A second reader who had written none of these read every commit to them from `59bf68e` to `b48ec34`.

| file | verdict |
| --- | --- |
| `eval/txn_test.go` | **As strict.** It has lost nothing that it had at `59bf68e`. Two tests of gaps were added to it and then moved to `gaps_test.go`. The one of merged gaps was looser for a time (`37de9da`), and now demands that none of 48 is forgotten. The one of a hold that outlasts a recovery asks about the same three timestamps and two keys, and now for a late commit too. |
| `membership/protocol_test.go` | **As strict about the outcome.** `TestNodeDisownsOnlyWhatItRanItself` moved to `disown_test.go` with the design of `d3921ee`. It keeps the cases of this address and of another, and adds four refusals. Its third case, that an ousted store is not disowned, is not there, since the function no longer takes a cause. That check is now in `node/recover.go`, where no mutant covers it. But an ousted store has a successor, and the case "the store has started since" refuses it for that. Five tests of reboots were added and then moved to `descent_test.go`, with the same demands and no fewer reboots. |
| `node/restore_test.go` | **As strict.** It is new since `59bf68e`. Its two tests of old disks moved to `old_disks_test.go`, and still demand the last write or no answer from every node. They now wait for the news that they need, where they slept. The operator of one gives up the write by accepting the old disk, where it used to declare that store gone. `b8a65d8` added a test, and moved a loop into a helper. |

## The replay's recoveries

**The test was wrong.** The storm beside a replay insisted on an answer for every transaction with a request ID, and so failed N18 of [the checks](../runs/promise-checks.md#the-fifth-check). The system cannot give one.
The survivor of a rebuilt span has the same disk whether the lost stores did nothing after its time, or committed a part of that transaction. The fault knows that they did nothing, but Seam does not.
The replay's own callers erred the other way: they excused any transaction that began before the latest recovery ended, whatever its keys, and never judged a repeat of one that had been answered.

Both now have one rule, `checker.MayStayUnknown`. An error that blames a recovery fails the run unless one span that a recovery showed as rebuilt meets all three conditions:

- The transaction names one of its keys, or has a request ID that is spelled like one.
- It was first sent before that command ended.
- It did not commit by the time that was shown for that span.

Its outcome is still judged. In a run with recoveries every transfer puts a receipt, by which it must be whole or absent, and the balances are checked with it. Every other request must be answered, as before.
`TestOnlyWhatARecoveryShowedMayStayUnknown` shows each condition failing. The rule found [a bug](../bugs/bug-gaps-covered-across-recoveries.md) in its first run.

## Loosened tests, made strict again

[The list](admitted.md) has those that are left. A second reader's verdicts [follow](#a-second-reader-on-those-and-on-what-came-with-them).

| test | now |
| --- | --- |
| `TestCopyIsRefusedThoughItsOriginalHasMoved` | A start must itself be refused. One that is not must have waited its half second and be refused later, and another copy is then tried. |
| `TestUnreadableTableIsDamagedWhoeverFindsIt` | It opens 500 times under the race detector too. The tables are damaged once, and each try has a copy, which takes a sixteenth of the time. |
| `TestGrowWithStalerFactsAndSlowSnapshots` | Each of nine seeds is held to 2,700 moves and 240 s, but for seed 7, which has 245 s. The first form held only seed 1. |
| `record` | It excuses a false alarm only with `--partitioned`, and only if every node that answers gives its count of live peers. |
| The proxies | They go on after an error of `Accept`, but the run then fails. So it does if they have no descriptor with which to dial. |
| `disputed` | New. One replica is made wrong and another refilled. The range must be disputed with nobody outvoted, and be whole and right after a delete and a put. |
| `threads-cramped-engine` | New. It has 150 delays a second and memtables of 128 KiB for a minute, with the demands of 20 s, and the delays go on while recovery is judged. |
| `overload-etcd-quick` | New. It is `overload-etcd` with no busy loops. |

For the placement model the policy changed: balancing now slows as if each move that is under way had three replicas to bring, not two. Over 16 seeds the most moves fell from 2,733 to 2,485, and the late seeds from three to one.
The fall in moves held for larger values too. The time did not, since seed 1 took 275 s before, takes 236 s now, and would take 271 s with 3.5. **So that seed meets its bound partly by luck.**

## A second reader on those, and on what came with them

The reader had written none of these. Each was judged by reading, unless a run is named.

| change | verdict |
| --- | --- |
| `TestCopyIsRefusedThoughItsOriginalHasMoved` (`44fe2be8`) | **Stricter.** A late refusal alone used to pass, and now some start must itself be refused. It still allows that not to be the first. |
| `TestUnreadableTableIsDamagedWhoeverFindsIt` (`44fe2be8`) | **Stricter** under the race detector, and the same otherwise. Each try opens a fresh copy with the same damage. |
| `TestGrowWithStalerFactsAndSlowSnapshots` (`d126ef10`) | **Stricter.** The new bounds on each seed imply the old ones on the medians and on the worst. Seed 7's 245 s was fitted to its result. |
| `record`, and the proxies (`c8340f47`) | **Stricter.** Each only adds a way to fail. A run on its own network never sets `Partitioned`, so it still excuses nothing. |
| The three new scenarios (`c8340f47`) | They replace nothing, and the older `threads` scenarios keep their plans. All three are played by hand, so CI does not hold them. |
| CI's new order (`8c29e691`) | **As strict.** With `go list` in place of `go test`, the plain targets name each of the 85 packages once, and so do those with `-race -short`. A failure planted in one parallel job fails `make`, on which the script stops. The tests gained only `t.Parallel` and a second's wait before the scenarios queue. The store's and the engine's tests now run under the race detector on a more crowded machine, which can only make them fail. |
| The replay's delete under a reused ID (`5fe6edfd`) | **Looser, and rightly.** The second delete has the first one's date, by which a recovery refuses it. It is now excused if the first was called before the recovery ended, and it follows the first at once. The key and the time must still have been shown. No test shows the case. |
| The simulator's audit of a request for votes (`4de4dee6`) | **Stricter** than just before: the leader must have written to that store. An append with no entries now counts, which excuses more only in a term whose leader sent no entry to anyone. |
| `TestRepeatThroughAnotherClientKeepsItsAge`, for the expected failure of that name (`bb9b348`) | **Stricter.** The old one looked at a field, and could not fail CI. The new one demands that a repeat commits, and that one was needed. Its mutant was run again, and is caught. |
| `TestSlowWideScansGetThroughThoughNarrowOnesKeepStalling`, for the expected failure `wide-counts` (`9b6b73a`) | **Narrower.** It must pass, and shows the cause that was found. But the old one played `wide` on 27 nodes, and would have shown any cause. That scenario and its demands are unchanged, and only a run of it with seed 278504798 can show that the bug is gone at that size. This reader played none. |
| `TestLeaderThatHasSeenADifferenceOverwritesNobodyWithoutACopy` (`78a85815`) | **Stricter** about the outcome: C must keep the right value, and the range must answer no read. It ignores the answers to its puts, which the range now refuses by design. Both of its mutants were run again, and are caught. |
| The tests of room load no faster than the engine compacts (`cec49c3f`) | **Less strict** in what they can meet, and changed after a failure: a busy machine no longer hands them a large level 0. The hang that this caused is a real bug, which the README lists and an expected failure shows on purpose. No limit or demand changed, and the backlog is as hard as it was: without a ballast it stayed in 16 of 20 runs, with either load. |

## The stale sectors' set-up

`TestStaleSectorsGiveNoWrongAnswer` panicked once as it planted its fault. The newer table had been compacted with the two rounds before it and the older had not, so the older ended before the offset that was to be copied.
In that case alone it now copies from the older table's middle, which is a misdirected read. Every run that could plant its fault before plants the same one, and the demands are unchanged.

A second reader, who ran nothing, finds it **as strict**: only a set-up that panicked, or copied no bytes, is changed, and every demand stays.
Such a run is less likely to show the original bug, though, since the bytes from the middle need not line up with the newer table's blocks, and an ordinary checksum then refuses them.

## The STM's levels, and the recovery's shared helper

A second reader, who wrote neither, compared both with `b48ec34`.

| change | verdict |
| --- | --- |
| `TestSTM` (`d414976c`) | **As strict.** The accounts, callers, rounds, splits and every demand are the same. Each level now has a cluster of its own, and the three run side by side. They never shared a key or ran together, so no conflict is lost. What is lost is that the later levels met ranges which an earlier one had used. |
| `recoverUnder` in `chaos/recover_test.go` (`e92a09b0`) | **As strict.** Its loop moved to `recoverRanges` unchanged: the same command, limit and note, and every run's spans are still kept. A failure still ends the test. |

## The operator of a storm, after damage to a node's own files

A storm of `copies` stopped for good in [the eighth check](../runs/promise-checks.md#the-eighth-check) (N22). The fault `damage` had deleted a node's `CLUSTER`, so the node could not show that the store which it set aside was its own.
Such a store [is left to an operator](../bugs/bug-replaced-but-not-gone.md#what-it-cost-and-what-is-left), as a wiped one is, and status lists it. The storm's operator declares wiped stores gone after a reboot (L5), but did not know of this one.

Now, if the fault has harmed `CLUSTER`, `PEERS` or `DAMAGED`, the stores that status lists as wiped are declared gone with the others at the next reboot. The cluster must still become whole by itself first.
After harm to any other file the operator does no more than before. No limit or demand changed. That is **less strict** in that one case, where the test demanded what the guides do not promise.

A second reader agrees that **the test was wrong**. Declaring a store gone cannot be undone, and without those files a node cannot tell its own store from a bad copy of one that is well. So the system must not heal this by itself, and the guide says so.
The change is a little wider than its cause: it takes every store that status then lists, so in such a storm it would hide a node's failure to disown another. Storms without that harm, and `TestNodeDisownsEachDamagedStoreThoughItHasSinceMoved`, still demand that.

## From `2fe6910f` to `44f1a676`

A second reader, who had written none of these, read every test file that lost lines in that span, and ran none of them. The runs that are named are those of the linked entries.
The two changes [before that](#the-stms-levels-and-the-recoverys-shared-helper), to `TestSTM` and `recoverUnder`, were read again, and their verdicts stand.

### Those that are looser in some way

None of them accepts an answer that it used to refuse.

| change | verdict |
| --- | --- |
| `make test-rest` allows each package 30 minutes, not 15 (`44f1a676`) | **Looser** as a limit, for the storms' package too, and on every machine. No test's own limit changed, and none reads the deadline. A hang still fails, but a package that became twice as slow would pass, and so would a long stall in a wait that has no limit of its own. |
| `TestLimitedClientCannotShutOutEtcdCallsThatArePassedOn` (`2f22a668`) | **Looser in its workload**, and changed after a failure. It has 3,000 calls at once, not 9,000, and a slow machine renews them less often. No test now gives the leader all three floods together. It is as strict for its bug, and [failed four runs of four without the fix](../bugs/bug-tests-on-a-crowded-machine.md#the-cause-and-the-change). |
| `TestSomeTransactionsEndInTimeThoughTheQueueOutlastsTheirCallers` (`81116a0b`) | **Looser in its callers**, who now stop at their deadlines. [The old form would fail](../bugs/bug-queue-outlasts-its-callers.md#changed-tests), so nothing demands progress among callers that commit after their time. The Go client does not do that. The rate and the limit are the same, and two demands are new. |
| The audit passes over a logged merge that was replaced (`0024c679`) | **Looser, and rightly.** It needs an entry of a later term that a leader has sent at that index, and has committed. Such a merge can never apply. An entry that the audit did not see excuses nothing. No test shows that the exception is no wider. |
| Three tests of old disks and backups (`9bda22c4`) | **As strict about answers, and looser about availability.** `TestForcedRemovalBesideADiskThatIsKnownToBeOldLosesNoWrite`, `TestBackupsStopServingOnceTheyAreShownToBeOld` and `TestRestoresInTurnDoNotStopACluster` had the operator's word taken while a node was away. [That is now refused](../bugs/bug-accepted-old-disks.md#changed-tests), so each first gives that node up. The first demands the refusal. |
| `TestFollowerReadsChooseTheirReplica` (`29c3711b`) | **Narrower**, and changed after a failure. It no longer judges the first read of a client that has no route. Every assertion is as it was. |
| `TestGreetingsToASlowNodeDoNotPileUp` (`fdc41830`) | **Looser by design.** Its bound is the product's, which rose from four to eight. It waits 5 s, not 3, in which a node with no bound would begin about twelve, and that is still within the 8 s for which it judges. |
| `TestFounderEndsWithItsRangeWhereverItsPowerIsCutThreeTimes` (`f9e33fb3`) | **Looser** under the race detector, where it cuts twice. `make test` still cuts three times. The tests of cut foundings also have logs of 1 MiB, and no longer the default. |
| The scenario `upgrade` begins with `1579e82e` | **Looser.** Formats changed, so no earlier build can be replaced node by node. That commit has the same product as `44f1a676`, so for now the scenario shows only a rolling restart. |
| The script `recover_with_transactions` tells its callers the routes (`d0206273`) | **Narrower.** Its second is as it was, but a caller need not find the rebuilt range unaided within it. |
| The expected failures of room (`0669b92e`) | **Harder, and they cannot fail CI.** Their old set-ups, which now mostly pass, were dropped and not made ordinary tests. The second shows its bug in only about one run of four, where it did every time. |

### Those that are as strict, or stricter

| change | verdict |
| --- | --- |
| `70d82c2b` and `02a33cd2` | **As strict.** They add tests and mutants. The helper's new field is nil in every older test. |
| `34a4868c` | **As strict.** The set-up moved to `putBackWhole` with every step in its order. The respelled mutant still lets a word pass to any incarnation. `accept` only logs more. |
| Random harm is moved off a table's parity (`d0a9aecf`) | **Stricter** than just before, and as it was before there was parity. It draws the same numbers, the sizes match the seal's, and the footer is still hit. No random harm now begins in the parity, but `TestOneBadPageOfATableIsMendedAndTwoAreNot` spoils every page. |
| `eachDamage` loses a manifest's copy too, and `TestAnySyncOfTheFolderOrAManifestMayFail` counts no copies (`448ec2db`) | **Stricter.** Both meet again what the copy had hidden, and the second also fails on any report of damage. |
| `badpage_test.go`, `twins_test.go` and `unreadable_test.go` (`2a6f16a1`) | **As strict.** The seal grew by one page, and the first two count back by that much more. The third needs a file that opening reads, and takes another. |
| `sectors_test.go` and `sectors_known_test.go` (`2a6f16a1`) | **Stricter.** The old expected failure must now pass, with the same bit flipped and one more in every table. The test of bad tables flips the same bit. The expected failure for the logs is new. |
| `scenario_deposed.go` (`23d679c9`) | **As strict.** The loop's body became `handTo`, with the same calls and limit. |
| `outdated_test.go` has its voters hold an election (`01e362af`) | **As strict.** The witness still hears news from one voter at a time, and takes no part in the ranges. The restores and the demands are the same. |
| `consistency_known_test.go` became `TestWrongLeaderIsFoundOutThoughItsFollowersMove` | **Stricter.** It has the same steps and demand, must pass, and then demands the right value everywhere. Its settings differ, and no periodic check can help it. |
| `scan_known_test.go` and `transact_known_test.go` | **Stricter.** Each must now pass, with the same callers and limit. |
| `old_disks_known_test.go` became `TestRepeatPaysNothingTwiceAfterOldDisksAreAccepted` | **Stricter.** It must pass, makes sure that the third node has the payments, and tries an undated ID too. |
| `TestQueueThatItsCallersOutlastFailsNone` (`692a1709`) | **As strict.** Seed 1 still allows no late call. The allowance of one in twenty is only for six new seeds. |
| `recover_transactions_test.go` and `chaos/recover_test.go` | **Stricter.** No leg may apply twice, where an undated one that a recovery might have lost was excused. The rest moved into helpers. |
| `vouch_known_test.go` reads on B, not D | **As strict.** Both are copies of the wrong leader. |
| `compare_test.go`, `powercut_test.go`, `receipts_test.go`, `traces_test.go`, `alike_test.go`, `next_test.go`, `consistency_test.go`, `recovery_test.go` and `disown_test.go` | **As strict.** Each keeps its old cases and demands, and gains others. |
| `site_test.go`, `room_test.go`, `log_test.go` and `sim/transact.go` | **As strict.** They follow the code, print more, or add a fault that no older test turns on. |
| The table of mutants | **As strict.** None was dropped. Some follow their code's new spelling, and two name a new test. |

## The replica that missed a split

`TestWrongLeaderIsFoundOutByAReplicaThatMissedASplit` was an expected failure, and is now an ordinary test with the same faults and waits. It read on C alone, and took only the right value or `UNAVAILABLE`.
But [the fix](../bugs/bug-copied-before-a-check.md#comparing-a-replica-on-its-return) leaves C with no data of the disputed half, so C redirects the read. The test now takes that too. It also reads on every other node, and requires a dispute, a refused current read, and a copy on C.
A tester who did not write the change found this test and `TestWrongLeaderIsFoundOutByAReplicaThatWasReplacedWhileAway` stricter. Both fail before the fix, with the wrong value.

## A repeat's age

A tester who wrote neither change read `TestRepeatThroughAnotherClientKeepsItsAge` after its rivals had moved into a function of their own, and found it as strict. But its mutant had survived since 81116a0b:
the code needs 3 calls and the mutant 18, of the 30 that were allowed. The test now allows 8, which a second tester measured again and found sound.

## Votes that named no commit index

`TestCandidateWeighsWhatItsVotersHaveHeardOfOldDisks` makes its votes by hand, and left out the commit index that every real one carries. Such a vote now [reads as an empty replica's](../bugs/bug-forgotten-range-revived.md).
They now name index 1. The test's two demands are as they were. A tester who did not write the change found it as strict: it fails under its own mutant and two others.

## The etcd model's serializable reads

`TestAgainstModel` failed twice on crowded cores, once in 32 runs with sixteen copies on eight. A `serializable` read at a revision got `Unavailable`, "a transaction holds the key". 37 such runs at 2fe6910f passed, which is too few to show a difference.
A follower waits 30 ms for what it lacks, and then refuses, as the guarantees allow. The test already repeated such a read for ten seconds if the follower lacked the revision. It now does so too if the follower lacks a transaction's Resolve.
Every answer must still be the model's, and a hold that stays still fails it.
A tester who did not write the change agreed that the test was wrong, and found it as strict about answers. The script `txn_reads` still fails if a follower does not ask for the Resolve.

## Upgrades

A tester who did not write [these changes](../decisions/upgrades.md#changed-fault-tests) compared them with 9dd52c34.

| change | verdict |
| --- | --- |
| The scenario `upgrade` | Stricter, but for one step. A node went back only once all had the later build, and no longer while the rest had the earlier one. It now does both. Load, settings, pauses and the kill are as they were. |
| `TestClusterVersionRisesOnlyWhenAllCan` | Stricter. It still waits for the new version on every node, and keeps both refusals of an older build. |
| Durability of compressed entries in the simulator | As strict. A store counts only if it has synced the whole of an entry that expands to the write's nonce, and other tests leave that off. |

## Request IDs, etcd's responses, and nodes that coordinate

A second reader who wrote none of them compared with 9dd52c34 the changes for [redated IDs](../bugs/bug-redated-id.md#changed-fault-tests), [drained values](../bugs/bug-drain.md#changed-fault-tests),
[etcd3](../bugs/bug-etcd3-paid-twice.md#changed-fault-tests) and [coordination](../decisions/a-node-coordinates.md#changed-fault-tests).

| change | verdict |
| --- | --- |
| `TestBusyKeysRecordsAreBounded`, `TestNamedWriteThatOutlivesItsRecordIsRefused`, `judgeRepeat` | Stricter. |
| `TestKeyThatIsFullOfNamesMakesNoOtherKeySpill` | Weaker: nothing showed that the key was still full when its neighbors were tried. It must now spill then too. |
| The two other tests of a busy key's neighbors, `TestFullRangeAnswersOnlyOldNames`, the Resolve after a restore, and the order of holds | As strict, for what still exists. |
| `TestFullKeyTakesALaterPieceOfASpanDelete` | As strict for a key that spills. A range at twice the limit now refuses a later piece, which the client reports as an unknown outcome. |
| `TestWriteWhoseResponseWouldBeTooLargeChangesNothing`, and `DataLoss` in the replay | The first is stricter, and the second as strict. |
| `dead-coordinators`, `held-scan` and the storms' deaths | As strict: the same steps, rate and limit. At full size, 240 deaths held others up for 177 ms at most. |
| `forger`, `TestOnlyANodeMaySendSteps`, the two tests of grants, and those in which a node now holds the guest's key | As strict for what a client can send. Altered steps no longer reach a range. `forger` passed with 104,082 requests. |
| `TestTransactionsOnACluster` | Weaker, as its author says. `TestSteps` has what it lost: it fails if a coordinator sends no abort, or no Resolve for legs that only read. |

The deleted tests of gaps and traces are [below](#what-the-others-left-unread).

## Recovery in place, and salvage

A second reader who wrote none of it compared [the deleted tests](../decisions/lost-majority.md#deleted-with-what-they-tested) at 9dd52c34 with their successors in [salvage.md](../decisions/salvage.md) and [restore.md](../decisions/restore.md).
It did not read those of span deletes, the replay, or the table "Changed".

| fault | verdict |
| --- | --- |
| `copied-before-a-check` | **As strict.** The same schedule and check, as an ordinary test. |
| `removal-beside-a-restore` | **As strict about answers.** The same schedule, and one more. The range now waits. The disaster "death beside an old disk" goes on to a salvage, and repeats every payment. |
| `originals-beside-a-restore` | **A narrower promise, by design.** Only the new cluster's clients are protected. The test shows that the originals still serve their own, as the README says. |
| Disks lost at bad moments | **As strict.** The same faults and timing, and now with transactions. |
| A disk is lost or restored after the plan | **Was weaker**, which hid [a bug](../bugs/bug-salvage-without-a-node.md). `TestSalvageGoesWithoutNoDiskThatItsPlanHad` again requires a refusal that changes nothing. |
| A slow clock | **Was weaker**, which hid [a wrong answer](../bugs/bug-restore-on-a-slow-clock.md). `TestRestoreRefusesTheLostPastWhateverTheClock` has the old schedule and checks. At an hour's lag it also takes a refusal. |
| Voters put back before a split; a copy that gains a node or loses `PEERS` | **Were not played.** They are now, in `node/salvage_copies_test.go`, and held. |
| Originals that lose `PEERS`; nodes that the backups never knew; given-up disks that are swapped back in | **Not played.** The old cluster no longer takes writes that they could contradict. They fall under the narrower promise above. |
| A repeat of a finished transaction that has lost a leg | **Weaker.** It may get its first answer, where it got "unknown". To refuse just those, each range would have to keep its `until`, and each repeat ask all its legs. The README names the limit. |
| The storm lets a repeat show another timestamp | Allowed only where the report says that the write may be lost. The cause is inferred, and was not confirmed. `TestSalvageKeepsWhatCallersWereTold` allows no such thing, and has met none. |
| The enumeration let a leg apply twice | **Too loose**, and it lacked the states of [a bug](../bugs/bug-salvage-of-two-attempts.md). Both are mended. |

## The stricter count, disputes, remnants and sync counters

A tester who did not write them compared the changes for [the count](../decisions/lost-majority.md#changed), [disputes](../decisions/one-rule-for-disputes.md#changed-fault-tests) and [remnants](../decisions/no-remnants.md#changed-fault-tests) with what they replaced.

| change | verdict |
| --- | --- |
| `TestTwoRestoredVotersDoNotStandInForTheLastCopy` | **Weakened, and it hid [a bug](../bugs/bug-removed-voter-elected-an-old-log.md).** It has its old faults again. |
| Storms on real processes declare a lost store gone before a reboot | Needed, but no storm then met a reboot beside a lost disk. The `salvage-…` scenarios are fixed stories, and `replay --salvage` first heals the cluster and stops its callers. `replay --strand` now plays it under load, straight after a fault. It is still a step of the script, and no draw of a storm's faults leads there. |
| Rehearsals that end in a salvage | Weaker. They showed that the writes were on the disks, but no longer that those disks could elect and serve. One that only its own reboots have stranded is now played again without them, and must serve. That cannot be asked once the storm itself has rebooted a node. 70 seeds pass. |
| `TestRollingUpgradeDuringAStorm` | As strict, since a seed that fails is never replaced, and only a lossless salvage leads to another. It could have gone on for ever, and now fails after five more. |
| The model | It claims more faults than before, and excuses a wait only beside a gone member and a returned disk. "Survey afresh" and "learn from descriptors" are still searched as spares. Only the first has a mutant of its own, `survey-fresh`. The long searches were not run again. |
| The tests and scripts in which a forced removal ended a wait | As strict. Each requires the refusal or the wait, and then the last value, by the node's return or by a salvage. |
| The mutant `logged-promotion-is-shown` | It went though its guard in `raftgroup/append.go` stays, so no mutant holds that guard now. |
| `schedule1_split_applied_on_one_store`, `TestReadsDuringSubsumptionAtEveryInterleaving` | As strict. Each still catches its four mutants, and 42 reads in 46 runs still outlive their data under one of them. |
| `expectNoWrongRead` | As strict. No value and no absence passes, and a member must refuse. |
| `TestDisputedRangeOutlastsTwoRestartsInTurn` | Weaker, since no voter is behind any more. `TestDisputeEndsThoughOneVoterIsRestoredAndAnotherReboots` brings that back. |
| The other tests of disputes | As strict or stricter. None ruled out a voter that had kept no copy, which was [a bug](../bugs/bug-ruled-out-while-away.md). |
| Sync counters in `/dev/shm` | As strict. No test, script or benchmark still keeps one on a disk, where each restart would pass for a reboot, but for the test of just that. |
| `TestOldFoldersOpenWhole`, on [recovered archives](review-upgrades-and-pins.md#changed-fault-tests) | As strict. It requires one answer where it required another, and the contents still show any repeat that applies. |

That tester changed one: the scenario `disputed` declares the wiped store gone before `seam range keep`, as the guide now says. Its faults and demands are the same. Its verdict is below.

## What the others left unread

A second reader who wrote none of these compared them with 9dd52c34. The verdicts come from reading, but where a run is named.

### Gaps, traces and the judges

| change | verdict |
| --- | --- |
| `eval/gaps_test.go`: lost records, with dates, in span deletes and after a split | Stricter. A doubtful span refuses every ID that has no record, and its test tries each kind of write with each date. |
| The same: `TestMergedRangeLacksWhatAnyOfItsPartsLost` | **Was weaker.** A merge could drop the right side's doubt, or the threshold that a cleared one leaves, and no test of `eval` failed. The code was right. `TestMergedRangeDoubtsWhatAnyOfItsPartsDid` now fails under each of the two. |
| The same: holds, votes and bars that outlast a recovery | Rightly deleted. No attempt lives on in a restored cluster, and `TestEveryStateOfAPaymentIsSettledSafely` has the holds. |
| The same: a repeat is not confirmed if a leg was lost | **No successor**, as found above. The README names the limit. |
| `eval/traces_test.go`, `scenario/traces_test.go` | Those of the room that traces take, and of their secrecy, are rightly deleted. The rest is as strict only while the doubt stands. Traces let a new undated ID through and still stopped a repeat. Once an operator clears a doubt, nothing stops an undated repeat. P74 says so. |
| `TestRepeatedSpanDeletesSpareWhatWasPutSinceASalvage` | As strict about what is deleted, with the same load and three seeds. It now counts only the repeat's refusals. So a repeat must be refused at least once, and a first call's refusal is no longer judged. |
| A span delete that was paused through a recovery; a piece from a deposed leader's log | No test aims at either. The first call's client cannot reach a restored cluster. The second is left to the chance of those seeds. |
| The checker's `Rebuilt` and its test; the replay's excuses for unknown outcomes | Stricter in the replay, where they only excused. The checker lost only the check of an error that no longer exists. |
| The replay's fault `recover` | **Weaker in reach.** It was drawn among other faults, and a salvage comes once, halfway. With `--strand`, `replay-error` is also off from the move until two call timeouts after it, so a wrong kind of error passes then. A refused write must still not have happened. |
| `markUnconfirmed` | As strict a test, of **a narrower promise**. It marks nothing in an archive with no lost request, and demands "unknown" rather than allowing it. But that holds for every transaction from before a recovery, even one that was whole or declined. The guide said so, and P77 now does. |
| The forced removal in the scenario `disputed` | As strict. It comes after every demand on the dispute, and names only the wiped store. It is a new step for an operator, which the guide has. The scenario does not require that `seam range keep` is refused without it. |

### The table "Changed" of [lost-majority.md](../decisions/lost-majority.md#changed)

The two rows on storms were judged above.

| change | verdict |
| --- | --- |
| The tests of old disks | As strict about detection, with the same faults. `expectSalvaged` reads the salvage's files, so they no longer show that a cluster then serves. `TestRestoresInTurnDoNotStopACluster` and `TestOneLaterBackupDoesNotStopARestoredCluster` now need a salvage, as their new names and the README say. |
| `TestCopyOfAWholeClusterStaysApart` | **Was weaker** than its row says: it looked at the copies' status, and asked them for nothing. A read must now fail, before and after the reboot. It does. |
| `TestCopyRestoreAndWipe` | Weaker: it no longer shows what the copy holds. It tests the tool for local clusters, and `TestLoneNodeServesAfterARebootAndWaitsAfterARestore` has a copy's value. |
| `TestHistoryOfAFounderThatServedAloneReplacesNothing` | As strict. The same splits, and every node must have the new value. |
| `TestOneSurvivorWaitsForAnotherDisk` and the two beside it | As strict, for what still exists. |
| Damaged stores, and `leftout_test.go` | As strict, for what still exists. They write a lineage by hand. One node is left out where two were, so those no longer make a majority. |
| Forced removals that ended a wait, and `undecided` | As strict about answers. The refusal must name salvage. |
| `TestDamagedStoreIsNotWaitedFor…` | **Its row is incomplete.** The removal also moved to before the reboot, which is an easier schedule. The old order now strands the range, by design. |
| `TestRemovalIsKnownThoughAnotherNodeDies` | As strict. |
| The placement model | Looser by just the new rule. It excuses a gone voter only where there were three. |

### Transcripts

| script | verdict |
| --- | --- |
| `survey` | `gone_voter` has its first schedule unchanged. Two unit tests have the rules of the other two, and their mutants, but no whole cluster. |
| `txn_reshaping` | It lost only its recovery. The enumeration of salvage has holds with and without a decision. |
| `last_copy_of_a_right_half` | As strict about answers, but **it no longer catches its two mutants**: it passed under each. Probably the wait for a comparison now holds the replica too. The tests that the table names for them did fail, so both guards are still held. |
| `bug_range_id_given_twice` | As strict. Two old disks lose the grant, and the same reads must be right. |
| `returning_disks`, `bug_reboot_then_a_lost_store` | Stricter about answers. They require the refusal, and the errors name the awaited node. |
| `bug_merge_known_only_by_descriptor`, `bug_promotion_forgotten` | Milder faults lead to the same states. The table still names them for their mutants, which were not run again here. |

### Two backups

`TestTwoBackupsAreNeverMixed` changed in f36bbb3d, and is as strict. Since 11f0cc4c a loader takes a range that has its backup for done, so its error no longer shows a refusal.
The test now requires that every load is refused, that there is one, and that the items are unchanged. A tester who did not write that took out each half of the guard, the phase and the backup's ID. It failed both times.

## Frames

These changed with [frames](../decisions/frames.md). A second reader's verdict follows the table.

| change | why |
| --- | --- |
| The simulator and the store's tests see a frame as the messages that it stands for, and pack what is left of those again | So every script, rule and audit applies to frames unchanged. |
| One storm in three gives each start of a store its own number of workers | A link joins two workers. It draws no new random number. |
| `bug_range_id_given_twice` | The random range ID in its transcript is another. |
| `stepped.restart` gives each start a new seed | It gave a store's second restart the boot ID of its first, which `Config.Seed` forbids. |
| `FuzzReceive` hands its batch straight to the receiver, and has frames among its seeds | Unpacking would have dropped a malformed frame. |
| The mutants `replaced`, `fsync leader`, `fsync follower`, `R17 durable`, `gc-threshold` | Their guards moved, and each names the test that it named before. `fsync follower-by-message` has the old place. |
| The mutant `R19 queued` | `returning_disks` is unchanged, but no longer catches it: its acknowledgement is now a number, which means nothing on the link to the next boot. `TestWhatWaitedWhileItsBootEndedIsDropped` does. |
| `txn_one_decision` asks the leader once for the reads that a dead caller holds up | The limit of 300 ms is the same. The store answered after 155 ms, but the simulated client had by chance given up on that attempt, and was pausing before the next. |
| `five_replicas` asks the leader once for the merge that a policy forbids | It requires the same refusal. It used to retry, and show whichever answer its last attempt happened to get. With fewer attempts the merged range ends with another leader. |

A second reader who wrote none of them compared them with 16a4e62d, and `five_replicas` with its first version.

| change | verdict |
| --- | --- |
| `txn_one_decision` | Weaker: the 300 ms no longer covered a reader's routing and retries. The reads are routed again, and it passes. |
| `five_replicas` | Weaker: a merge that was asked for had 15 s in which to go wrongly ahead, and then had only one answer. The script now waits as long, and shows that the ranges are still apart. After that wait the merged range ends on another three nodes. |
| `bug_range_id_given_twice` | As strict. Only the digits of a random ID differ. |
| `stepped.restart` | As strict. A first restart has the seed that it had, and real starts draw theirs at random. |
| `FuzzReceive` | Stricter. The batch is addressed as before, and the receiver now meets malformed frames too. |
| Frames as messages, and uneven workers | Stricter in the simulator, which fails if a number is given twice or answered unsent. The store's tests pass such a batch on. |

## Straight to tables

These changed with [straight-to-tables](../decisions/straight-to-tables.md). Most are in `storage/mvcc`.

| change | why |
| --- | --- |
| The helper `drain` packs all that is committed, and does not sync it | It gave Pebble all that was committed, and did not sync it. |
| `TestLostIngestIsFound` loses the first, a middle and the last of three ingests | Ingests have receipts in place of slips. `TestLostIngestOfAnOldFolderIsFound` has the old cases. |
| The tests of a wedged engine put an ingest behind a memtable by hand | No install does so any more, but a folder of 9dd52c34 may hold one. |
| `TestInterruptFreesAWriterThatWaitsForCompactions` flushes, where it synced | A sync no longer adds to level 0, so it does not wait. |
| `TestCrashKeepsDeletionsInOrderWithBufferedCommits` syncs what is not deferred | Nothing becomes durable by chance now. `TestCrashTakesEachTrackBackToARecordWithItsChanges` cuts the power while changes are deferred. |
| `TestRecoveryNeedsNoLogOnceItHasBegunAnother` syncs after a cut, and does not take a flush's link for the start of an install | A cut writes nothing to the log now, and flushes link tables too. |
| `TestMisplacedBlockOfALogIsDamage` has eight times the memory | Pebble's memtable is an eighth of what it was. |
| `TestCorruptTableIsNeverServed` and `TestTableInAnothersPlaceIsFound` pick their tables by their keys | Receipts have tables of their own. |
| `TestDirectReaderDeclinesWhatHasChangedSinceItsListing` is `TestLookupsFindWhatHasChangedSinceTheListing` | It requires the same answers, but no longer that Pebble gives them. |
| `TestDamageNeverLeavesAHole` also plays a history that is all in packs | Otherwise the receipts of ingests find every hole, and those of steps go untested. |
| The storms `threads-engine`, `threads-cramped-engine` and `threads-clearing` hold threads in the flush, the iterator and the install | The functions that they named are gone. |
| `TestMergeIsNotMisledByALowerTableThatIsNotListed` and the mutant `shortcut sides` give way to `TestMergeDoesNotUseAListingThatWasReplaced` and `shortcut relisted` | A scan no longer reads some tables itself and others through Pebble. |
| `TestPacksAreBounded`, the test of the record of changed keys, and the mutants `R16 sync-first`, `pack through`, `pack delete`, `R31 fleeting-packed`, `shortcut swept` and `shortcut cleared` are gone | So are their mechanisms. |
| `bug_range_id_given_twice` | The random range ID in its transcript is another. |

A second reader went through their diffs. No seed, count or limit was lowered, and they are as strict, but for these:

| test | verdict |
| --- | --- |
| `TestLookupsFindWhatHasChangedSinceTheListing` | Was weaker: it compared only the answer's first character. It takes the whole timestamp again. |
| `TestPacksAreBounded` | Its mechanism is gone, but packs must still go once their buffer is flushed, and nothing showed that. `TestPacksGoWithTheirBuffer` does. |
| `TestBufferIsBoundedThoughNothingRunsInTheBackground` | It no longer bounds Pebble's log or the tasks asked for. `TestOnlyQuietOrOverdueTracksAreLogged` has the first. |
| `TestMergeIsNotMisledByALowerTableThatIsNotListed` | Not listed above. A scan no longer mixes listed tables with others, so `TestMergeDoesNotUseAListingThatWasReplaced` rightly takes its place. |

## Locks in the ranges

These changed with [locks in the ranges](../decisions/locks-in-the-ranges.md). Second readers have read them, [here](#a-second-reader-on-the-tests-of-batches) and [here](#what-was-left-of-the-tests-of-locks).

| change | why |
| --- | --- |
| `eval`'s tests of votes, bars and forged outcomes are `steps_test.go` | Ranges no longer judge a transaction. `TestArbitraryStepsLeaveUnlikeReplicasAlike` and `TestRandomStepsLeaveReplicasAlike` keep their seeds and checks, with the new steps. |
| `store`'s `holds_test.go` and `claims_test.go` are `locks_test.go`. The tests of wounding, rations, work on holds, lost homes' allowances and steps that read spans are gone | So are their mechanisms. A caller can no longer send a step, and no step reads a span. |
| `store/restore_test.go` runs the new coordinator | It had chosen pairs of a backup and a restore. It now has every pair of steps. A transfer with no request ID whose Commit meets a reboot now has an unknown outcome, where it used to be asked about. |
| `TestLeaderInDoubtAcknowledgesNoUnlockThatAReplicaSkips` | No step is put off now, so the replicas differ by a lock, and not by the time that an entry has. |
| `turns_test.go` floods with plain writes | A limited caller has no steps. The limits are the same. |
| `TestWaitThatACallerBringsAboutIsNotCounted` has no held key | No caller can keep a lock. |
| `TestEveryStateOfAPaymentIsSettledSafely` has two sessions in place of two attempts | It is stricter: a restored disk no longer excuses a retry that pays twice, or that is told of a missing write. |
| `TestRefutedCommitIsCutFromBothHalvesOfALaterSplit` and its mutants are gone | A Commit writes no key, so no tail is cut. |
| `TestRepeatsAfterASalvageAreAnsweredTruly` | It is stricter: no repeat may be told "done" while a leg is missing, listed or not. It is also looser: a repeat may get "outcome unknown" if it wrote in a span that is still in doubt, after the earliest `until` of such spans, since they may merge. |
| The `salvage-*` scenarios | They are looser in the same way: an acknowledged transfer's repeat may get "outcome unknown" if it added to an account in a doubtful span after that span's `until`. In `salvage-reboot` that was 2 of 3,193 payments. |
| The storms' oracle lets several adds in doubt make one version | Only those that their batch gave that very timestamp. Seed 8000002051 raised a false alarm: a rehearsal's salvage had applied a batch with two adds to one key. |
| The storms' oracle takes a salvage's Unlocks as word that their batch has committed | It learns that from whoever passes on a part. |
| `checkLegs` in `cmd/seam` checks only the legs that are listed as applied | A dropped lock may have been a repeat's, and a record no longer names its attempt. |

## The coordinator of batches

These changed with [batched transactions](../decisions/batched-transactions.md). [A second reader](#a-second-reader-on-the-tests-of-batches) has read them.

| change | why |
| --- | --- |
| The oracle no longer allows for adds that commute, nor for a transaction in doubt | Stricter. No write may show before its batch is seen to commit, and adds are in real-time order. A rehearsal and a salvage still allow for undecided batches, whose adds may share a version. |
| Storms send bursts of up to five transactions, with twelve under way in place of six, mostly to a node's own coordinator | So that batches have several. Rivals still die and pause at any step. Transfers now repeat accounts, and require some to exist. |
| The `txn_*` scripts | Their steps are gone. Each block has its counterpart, but for those of reserved adds, which `txn_batches` replaces, and of ages and recovering a live coordinator for a scan, which have no mechanism now. |
| `TestRepeatThroughAnotherClientKeepsItsAge` is `TestTransactionGetsPastRivalSessions` | It has the same forty rivals and limits. Its repeats reach one coordinator, as different clients' now do, and it no longer requires that one was needed. |
| The four tests of queues for two keys | Their callers go through three coordinators, where each had its own, since clients no longer coordinate. Limits and counts are the same. With a session for each caller they failed before sessions took turns, and were not run so afterwards. A caller that leaves without warning hangs up, where its coordinator was killed. |
| `TestRepeatOfATransactionThatStoodAsideIsNotBehindNewcomers`, and the unit tests of the old coordinator | Removed with their mechanisms. `TestSilentRangeHoldsUpOnlyThoseWhoNeedIt` and `TestQueueTakesFromEachShareInTurn` hold what is left. |
| `TestWaitingPrepareOfAnAbortedAttemptTakesNoHold` is `TestTransactionThatExpiresLeavesNoLock` | The same story, with a whole transaction. |
| `TestRepeatOfATransactionThatIsMadeInTimeAppliesOnce` | It holds up the Lock, as a repeat has no Commit. It has two more repeats, and requires "forgotten". |
| `dead-coordinators`, `held-scan` and the storms' dying coordinator | It dies after up to nine writes in place of seven, since a session takes more. |
| `forger`, `costly`, and the tests that keep a key held or fill memory with holds | They send the steps of sessions. `keepHeld` asks for its lock again every millisecond, since no two sessions share one. |
| `TestSTMGoesOnWhileTheFirstRangeIsLost` | Its stand-in node passes on whole transactions, which no longer name a range's key. `txn_lost_home` has a coordinator whose first range is really lost. |

## The replay, for batches

[A second reader](#a-second-reader-on-the-tests-of-batches) has read the first of these.

| change | why |
| --- | --- |
| The judge tried every floor against the balance before its timestamp. It now seeks one order of that timestamp's writes, within real time, and tries each floor against the balance that the others have left. | A batch lets a debit spend a credit of its own timestamp (R29, P33), so seed 380553796 failed for right answers. That case alone is looser. It is stricter for two debits that each fit and together overdraw. `TestAddsOfOneTimestampTakeTurns` has both. |
| Every replay has two more callers, who post statements | P120 and P121 had no check from outside. The other callers and their limits are the same. |

## An interrupted restore

`TestInterruptedRestoreKeepsItsTimeThoughTheBackupHasGoneOn` is `TestInterruptedRestoreGoesOnOnlyAtItsOwnTime`. It required that a run without `--at` finish the earlier time,
[which was the bug](../bugs/bug-restore-of-another-time.md). It now requires that three other times are refused with the right `--at`, and then the same contents as before.

A second reader found it **stricter**: three refusals in place of one, each of which must name the time, and the same value at the end.

## A table that ends soon after the value

`TestStaleSectorsGiveNoWrongAnswer` panicked in its set-up when the value's table ended less than 43 KiB after the value began, so that 64 KiB did not fit.
The stale piece was then made to end with the value.

A second reader found that the test **proved nothing**, with or without that change: it passed with the pages' sums taken out. Since [straight-to-tables](../decisions/straight-to-tables.md) a value is in a table of packs too, which
nothing reads after the flush, and `tableWith` picked that one. It now passes over packs, for all the tests that use it. The piece is as it was at first, and must cover the value.
Without the sums the test now fails with three wrong answers.

## Backups, gathered marks and the placement model

A second reader who wrote none of them read these diffs since 16a4e62d.

| test | verdict |
| --- | --- |
| `cmd/seam/restore_test.go` | As strict. It loads through an image, with the same demands. |
| `client/highwater_test.go` | As strict. A helper takes its client as an argument. |
| `placement/{model,next,resize}_test.go` | As strict. The model counts more facts, and no bound has changed. |

## Repeats after a salvage, and power cuts

[A second reader](#what-was-left-of-the-tests-of-locks) has read these.

| change | why |
| --- | --- |
| In the `salvage-*` scenarios, the repeat of a transfer that lacks a receipt must get "outcome unknown". It used to have to get its first answer, unless the first receipt or an account was in doubt. | The guide now says that no repeat is told of a write that is missing. Seed 64559217 of `salvage-three-of-five` lost the span up to `k/31/1`, which had a third receipt and not its account. A transfer with all its receipts is judged as before. One that applied and was never answered is judged by the timestamp of its first receipt, as if it had been. |
| A power cut waits until the disk's loop device is free, before it mounts it again | The kernel's log of seed 677263670 shows no unmount, so the node was given the file system that had been shut down. |

## A second reader on the tests of batches

A second reader, who wrote neither the protocol nor its tests, compared them with `16a4e62d`.

| test | verdict |
| --- | --- |
| The simulator's oracle | **Stricter.** A write may show only once its batch is seen to commit, a key's adds are in one order, and each floor is tried against the version just before. It allows for a shared version only among adds in doubt. The storms send no placeholder and no generated ID. |
| The outside checker | It was unchanged, and so had become **weaker**, since a shared timestamp is now usual. Two debits of one timestamp could overdraw together, a key's adds could be against real time, and a decline was held only to the extremes of what overlapped it. All three now fail, as does a total at a shared timestamp. `TestOrderOfTransactions` has the four histories, which had passed. `bank` and `dead-coordinators` pass with it. |
| The replay's search for an order | The old judge was wrong, and the new one is **stricter** about floors. A search that gives up fails. It still left a key's adds of different timestamps in no order, so a debit could spend a credit that was sent after its answer. `TestAddsOfOneKeyFollowRealTime` now holds that. |
| The ledger's check | **As strict** for what it is told. It puts a timestamp's credits first, account by account, so it would not see two transfers that each need the other. The replay does. |
| The `txn_*` scripts | Each block of the old ones has a counterpart or has lost its mechanism. Only their headings were compared. |
| The tests of queues for two keys, and `TestTransactionGetsPastRivalSessions` | **Weaker** as tests of many sessions: the queues have three where they had ten or 300, and the repeats keep one session. Their limits are the same, and a cluster has no more sessions than nodes. Only the second still has forty. |
| `TestRepeatsAfterASalvageAreAnsweredTruly`, and the payments of `chaos` | **Stricter** about a torn transfer, which may never get its first answer. **Looser** about "outcome unknown" in a doubtful span, which is what the system now says there. |
| `checkLegs` in `cmd/seam` | **Weaker.** Nothing there holds a leg that the report calls dropped to being absent, since a record no longer names its attempt. The legs' values are still judged. |
| `TestTransactionsThatWaitHoldBackOnlyTheirOwnCallers` | It was removed with the client's coordinator, and is not listed above. Only the queue's own test holds the shares now. No test floods a coordinator under one certificate and times another. |
| The tests of repeats' times and ages, of disputes and of slow disks | **As strict**, or stricter (read). |

The next section has the rest, but for the model.

## What was left of the tests of locks

Another reader, who wrote none of them, compared these with `16a4e62d`. It was by reading, unless a run is named. No mutant was run.

| test | verdict |
| --- | --- |
| Repeats in the `salvage-*` scenarios | **Stricter:** a torn transfer may not get its first timestamp. **Looser**, rightly, in that it may get "outcome unknown", since the audit has already failed any loss that no salvage announced. A repeat that applies afresh also passes here, and the second audit then fails any receipt that was paid twice. |
| A power cut waits for its loop device | **As strict.** The disk is shut down at the same moment, and a wait that runs out fails the run. |
| The mutants `raft replaced`, `fsync leader`, `fsync follower` and both `gc-threshold` | **As strict.** Each takes out the same guard and names the same test. `fsync follower-by-message` is one more. |
| The mutant `R17 durable` | **As strict.** It takes out two lines, since the guard now has two. |
| The mutant `R19 queued` | **Weaker** in reach: one store's test holds the guard, where a whole cluster's script did. |
| `eval/steps_test.go` | **As strict** for what a range still does: a step that is repeated, late or malformed, and splits and merges. The test of late span deletes is kept. |
| `store/locks_test.go` | **As strict** about answers, and it adds recovery across splits. **Weaker** about callers: the rations, and the allowance for lost homes, are gone with their tests. Only the store's total is bounded. |
| `store/restore_test.go` | **Stricter** about restores, with 15 pairs of steps, each with and without a request ID, and exact balances. **Weaker** about power cuts: the transfer now has an ID, and one without is only tried across a restore. The Go client always gives one. The Commit that outlives a restore has one case where the Close had four. |
| `salvage/settle_test.go` | **Stricter** in its judge: nothing excuses paying twice. **Weaker** in its cases. A deposed leader's Commit was always tried beside a lost request ID, which was [a bug](../bugs/bug-salvage-of-two-attempts.md), and now only `-lossy-ranges 2` does that. That run passed, in 110 s on one core. An ID in a third range with both homes in the first is no longer tried, and homes in a range with no leg are new. |
| `txn_answer_awaits_unlock`, `txn_request_ids`, `txn_reshaping`, `txn_batch_outlasts_history` | **Stricter**, or the same. Every old block keeps its answers and times, and there are new ones. |
| `txn_one_decision`, `txn_repeated_steps`, `txn_locks_keep_order` | **As strict.** A coordinator that is ended needs a request ID to run again, and the case without one is new. The blocks that are gone had a Commit that wrote keys, or two readers of one key. |
| `txn_waiting` | **Weaker** in two times: crossed transactions have 100 ms where one had 60, though both are now bound, and a span delete waits 20 ms for its claim, not 5. Waiting writes must go before the next Commit, in place of within 8 ms. |
| `txn_reads` | **Weaker** in one promise. A current scan had to be answered in 60 ms beside a slow coordinator, and now waits for one that answers its reminders. The rest is as strict. |
| `txn_batches` | **As strict** as `txn_reserved_adds` about floors and overflow. No add can now count on one that aborts alone. |
| The scenario `costly` | Its limits and callers are the same. **Harder** in its locks, which are 60,000 keys where a hold had one. **Weaker** in its listings: a lock with no coordinator is ended after 150 ms, where a hold asked to stay, so fewer pile up. Its Commits name no open session, so they test only decoding, as the closes did. |

These were not listed above.

| test | verdict |
| --- | --- |
| `TestCoordinatorCannotFillMemoryWithLocks` | **Weaker** for the same reason as `costly`. `TestLocksAreBoundedInAllRangesTogether` stops recovery, and so holds the bound itself. |
| `FuzzSteps` is gone | **Weaker.** Nothing fuzzes steps in `eval` alone. `FuzzRequests`, `FuzzSubmit` and the two tests of arbitrary steps remain. A later `FuzzSteps`, in `kv/locks`, covers the lists and the table, but not `eval`. |
| `holds_test.go` in `kv/holds` is gone, and `kv/locks` has no test | **Weaker.** No test compares the saved records with the table. `TestArbitraryStepsLeaveUnlikeReplicasAlike` now restarts by a snapshot's encoding, so only whole stores load the records. |
| `TestWhateverIsDecidedFitsInAResolve` is gone | **Weaker.** A batch must still fit in a request (`mostBatchBytes`), and no test was found that goes to that edge. |
| `TestRestartAfterAMergeLeavesHoldsInTheSameOrder`, `TestSplitSearchSharesNoHoldsWithItsWorker`, `vote_spans_test.go`, and four tests of `store/hostile_test.go` | Gone with their mechanisms. Locks never overlap, a table never changes, and a range reads no span for a step. |
| `TestNoWriteCommitsAtOrNextToAProvisionalTimestamp` | **As strict.** Its half for transactions is now a step that must be refused. |
| `TestScansOfOneCallerDoNotKeepAnotherWaiting` | It bounds views, not bytes, since a view no longer copies. The number of views was bounded before too. |
| `TestGatheredBatchesStayCharged` | Gone with gathering. Its mutant names `TestReaderWaitsWithNothingDecodedInHand`. |
| `TestOnlyANodeMaySendSteps`, `TestStepNamesTheIncarnationThatWasHeardBeforeItsSession`, `FuzzLink`, the staging tests, the simulator's audit of answers and its test of a whole cluster | **As strict**, or stricter. The audit now covers every step. |
| The mutant `R26 in-order` | It now takes out a step's check. `Batch.Put` keeps its own guard and test, with no mutant. |

CI now runs the search of `settle_test.go` with `-lossy-ranges 2` too (`make test-salvages`), which has the deposed leader's Commit beside a lost request ID.

## An Open and a seal

A second reader checked `Machine.write`, which is inside the proof of R23. An Open keeps the range's memory of its last writes, which is safe only if every later write ends that memory.
An Unlock writes beneath the closed timestamp, so it was the case to fear. It raises that timestamp by at least one, and so does end it.

## Two tests that raced with Pebble's statistics

Pebble reads a new table's statistics in the background. Both tests failed once under the race detector. [A second reader](#a-second-reader-on-the-rest) has seen these changes.

- `TestSmallInstallsStayInTheMemTable` took its count of tombstones from those statistics, and so mostly saw 0 before they were read. When they were read in time (1 run in 150), it counted the deletion of the flushed packs.
  It now reads the properties of the one table that holds the range's keys, and demands no deletion there.
- `TestDamagedFilterFailsTheEngine` flipped its bit in the file's memory while that read went on. It now flips the same bit through the file.

The storms of backups are left out of the race build, as those of restores are. Two of their seeds had not ended after seven minutes there, and the simulator has one thread. `make test` plays them.

## Round timestamps

A second reader found these **as strict**, by reading. That included each place that raises a closed timestamp, none of which leaves it provisional.

- `TestReadThatHasProofIsNeverProvisional` is gone with its mechanism: no range is left at a provisional timestamp. `TestRevisionsSurviveADouble` and the mutant `closed-is-round` hold that.
- `TestMarkCoversWritesThatSkipAProvisionalTimestamp` became `TestReachCoversAnEntrysWrites`, which compares with the real evaluation, and `TestMarkCoversEntriesThatQueueUp`.
- The helpers of `eval`'s tests and of `salvage/tails_test.go` set a clock so slow that timestamps count from 1, as those tests expect.

## Timers on one grid

Heartbeats and idle timers now fall at other moments, which shifted every seed's story. No limit, timing, workload or seed was changed. [A second reader](#a-second-reader-on-the-rest) has seen these.

- The script `five_replicas` ends with its one range on C, D and E, not A, B and C. `bug_range_id_given_twice` draws another random range ID.
- A simulated call that runs out of time now reports the last reason that a range gave it. It used to report its last attempt, which goes astray one time in twenty.
  That had failed `TestVoterRefusesASnapshotThatItsDataContradicts` and `bug_reboot_then_a_lost_store`. A write in doubt is retried as before.
- `sleepers` waited in vain for 4,015 leaders of 4,012 ranges, since it had added up the nodes' counts while leaders moved. It and `one-way` now wait for as many leaders as there are ranges.

Two more tests failed, and the product was mended. `subsumption_after_a_new_split` missed its second by 25 ms, so a follower that never answers gets a heartbeat every 0.5 s, not 0.8.
`TestTransactionGetsPastRivalSessions` had passed with 12 seeds of 16, since a session that asked 20 ms late lost its place in line. It now keeps it, and all 16 pass.

## The lost home

`TestLostHomeHoldsUpOnlyTheKeysOfItsOwnTransactions` chooses its journal after the first kill ([why](../bugs/bug-home-without-a-majority.md)).
A second reader found it as strict: its load, its limits and its verdict are the same, and a dead node cannot join the journal's range.
The kills are now an election apart, so the first transfer meets one new death where it met two. As before, nothing checks that the home has stayed on both victims, so a late move could make a run pass too easily, but not fail.

## Reverse scans and frozen clients

[A second reader](#a-second-reader-on-the-rest) has seen these.

- About a third of the span scans of the simulator and the outside checker, and of the replay's public ones, now go in reverse. The checks are the same.
- `TestSilentClientIsDropped` now also demands that a client with no call open is kept for 30 keepalives. `TestSilentClientWithACallOpenIsDroppedSooner` holds the old limit.

## A stale log

`TestStaleOrSwappedLogIsNeverServedFrom` failed in about one run of 40. Nothing made the node sync its log after the copy was taken, and without a sync the copy is not stale.
It now makes a write that needs that node, and passed 128 runs. Its assertion is the same. [A second reader](#a-second-reader-on-the-rest) has seen this.

## A second reader on the rest

A second reader who wrote none of these read their diffs, and did not run them.

| change | verdict |
| --- | --- |
| Decisions must be closed (9d577db5) | **Stricter.** It only adds demands, and the judge's test has a history that fails the first. |
| `TestSmallInstallsStayInTheMemTable` (2d4d3624) | **Stricter.** The old count was mostly 0 whatever the table held. |
| `TestDamagedFilterFailsTheEngine` | **As strict.** The bit and the demand are the same. |
| The storms of backups (95659229) | **As strict** in the plain build. The race build also lost `TestChangesBehindTheGCThresholdAreRefused`, which shares their file. |
| `TestReadThatHasProofIsNeverProvisional` (3e7ae345) | **Gone with its mechanism.** The client corrected any range that had a provisional timestamp. Now each place that raises a closed timestamp must avoid one, and no single test covers them all. |
| `TestReachCoversAnEntrysWrites`, `TestMarkCoversEntriesThatQueueUp` | **Stricter.** They use the real evaluation, and the first still starts just short of a provisional timestamp. |
| The slow clock in the tests of `eval` and `salvage` | **As strict.** But they so play only unrounded timestamps, which real ranges seldom give. Whole stores and the simulator play the round ones. |
| `five_replicas`, `bug_range_id_given_twice` (1f7d1d72) | **As strict.** Three replicas are left, and the IDs still differ. |
| A simulated call's last reason | **As strict** about answers, since it is a failure either way, and never one in doubt. **Weaker** about reasons: one early refusal would do, though every later attempt failed otherwise. |
| The wait for new leaders (8cd14d2e) | The old sum was wrong, but the new wait was **weaker**: a failed scrape gave it a goal of 0. It now falls back on the count from before the fault, and fails if it has neither. That is this reader's own change. |
| Reverse scans (d5863f5a) | **As strict.** A reverse answer is judged for all the keys that it speaks for. Forward scans are a third fewer. The mutant `gap cut` went, but one still takes out the same cut at its call. |
| Silent clients (4490e85a, 8dc63b94) | **As strict**, for behavior that was changed on purpose. Both kinds must still be dropped. |
| `TestStaleOrSwappedLogIsNeverServedFrom` (429ab7b0) | **The test was wrong**, and its demand is the same. The added write needs the victim's log. |

## A Txn that passes a hold

`TestTxnThatReadsOnlyThePastWaitsForNoHold` failed once beside all the other packages. It needs the Txn answered while a dead session's lock is still there, and made three tries, for holds of 5 s.
A lock now lasts 150 ms, and a provisional read always pauses for 100 between its two rounds. That left 50 ms for several syncs, and 15 of 1,800 first tries missed it on crowded cores.
The first repair tried for the same 15 s in all. A Txn that always waits for the lock fails every try. One that waits only sometimes could pass before, and was likelier to then.

A second reader found that **the test was wrong**: nothing promises an answer within a lock's 150 ms. But the first repair was **weaker**, since one good try in dozens would do.
The session's home is now an empty range that is closed for a restore. That ends no session, so the lock stays, and each case gets one try. This is **stricter** than either earlier form, and is that reader's own change.
It passed 100 runs, and one with a pause of 8 s after each Lock. With `via.passesHolds` false, it fails at the Txn's deadline of 30 s. Only a stall that outlasts a call's timeout can still fail it.

## Dying coordinators and the forger

| change | a second reader's verdict |
| --- | --- |
| `chaos/dying.go` | **As strict.** It follows the client's move, and gives its coordinator a clock. No fault or check changed. |
| `chaos/scenario_forger.go` | **As strict.** The forged part ends at the first timestamp at which a write may commit, and no longer a fixed distance after now. No check changed. |

## The node's tests, made steady

| test | change | a second reader's verdict |
| --- | --- | --- |
| `TestSalvageDoubtsARangeThatSplitAfterItsBackups` | It had found [a bug](../bugs/bug-ending-a-store-forgot-its-hearsay.md) by chance, and now finds it every time. | **Stricter** in its demands: each sign must do alone, and in a second run. But its nodes no longer meet, so the story in which they do is no longer played. |
| `TestRepeatPaysNothingTwiceAfterAForcedRemovalBesideAnUnseenRestore` | On starved cores its third node never got the payment. That node is linked to one peer only, so the test now keeps the range's leader there while it waits. In another run that node led a range when the links were cut, and could not hand it over. Placing the leaders before the cut did not end that, since it could win a later election. It is now cut off until the payment is made, and then gets its one link with logs too short to win. | **As strict.** Only the setup changed, which was wrong to leave the leader to chance. The third node still gets the payment by its one link, and the restore and the demands are the same. Run with its mutant, both cases still pay twice. |
| `TestNodeDisownsEachDamagedStoreThoughItHasSinceMoved` | It failed 8 runs of 191. In those that were read, the node that had been away won the election. That node never saw another store at the old address, so it rightly waited for `node.dead-after` before it replaced the replica. The test now sets that to 2 s, which declares no store gone. | **As strict.** Silence makes a store dead and never gone, so only the node's word still passes the test. Nothing promised a quicker repair after a move. |
| `TestSalvageOfAStrayCopyEndsNoNodeOfTheOriginals` | It failed once under the race detector, and 4 times of 8 with a pause before the salvage. The new node had let the copy in while the originals were off, so the copy took its original's place within seconds, and caught up. A salvage through a member rightly ends the cluster. The test now allows that only if every other original comes to list the copy as a live holder of replicas, and a read through it is current. With a pause, that passed 34 of 34, 16 of them in this way. | **Weaker.** The test was wrong for the case with a new node, since [the guide](../../docs/membership.md#copied-folders) lets a copy take a stopped original's place. But the excuse also covers the case without a list of peers, in which nobody lets the copy in. It has since been limited to the first case, as this reader proposed. |
| The tests of foundings | One hung for good. Pebble's `MemFS.Lock` read-locks a mutex twice, and another machine's `CrashClone` came between the two. The tests' disks now make the lock's file without that call. | **As strict.** The file is still made, the same operations are cut, and no test there relies on the lock. |
| `TestBeforeAndAfterInit`, `TestRoles` | The first probed `/readyz` as soon as status was healthy, and once the node's own replica had yet to apply its promotion. Both now wait for that, and then require the same of every probe. | **As strict**, but for a premise that nothing promises: status speaks of the leaders, and `/readyz` of the node's own replicas. |
| `TestSenselessVersionLeavesOtherRangesServing` | Two of its cases gave up at once, on cores that thirteen test programs shared. Its setup gave each try one second to read at a new "now", so a node that was a second behind never answered. All tries now read at one time after the split. | **As strict.** Only the setup changed, and it still proves that each node has applied the split. |

## A merge of two doubtful spans

`TestRestoreOfASalvage` ended by merging the first range by hand, to show that the report outlasts a merge. Those two ranges were doubtful from different times, and such a merge [is now refused](../bugs/bug-doubt-spread.md).
The test now demands a refusal at another bound, clears the doubt of those two, and then makes the same merge with the same demands. No fault, limit or other step changed.
A second reader found it **stricter**, by reading: the refusal is new, and the report must still outlast the same merge.

## The S3 server's ports

`TestBackupToS3` chose eight free ports of 127.0.0.1, which SeaweedFS opened seconds later, while other tests were choosing theirs. It now has a loopback address of its own. It was not seen to fail, and no fault, limit or check changed.

## Premises of the untagged tests

[The journal](flaky-tests.md) says how each was found.

| test | change | a second reader's verdict |
| --- | --- | --- |
| All of `internal/client` that use the fake cluster | They run on the clock of `synctest`, over a network in memory. No limit changed. Three allowances for a busy machine went: 1,000 tries for a witness, a repeat for a late voucher, and an excuse for too many hedges. | **Stricter** in their demands. They no longer meet real sockets, which the tests of `clienttest` and `node` still do. |
| `TestEveryListOfACrowdIsAnswered` of `memory` | It hands the room over as a call now does, and pauses there so that the line always looks just then. | **Stricter.** The product was wrong, and was fixed. |
| `TestPinOutlastsCollectionAndFaults` | One transaction makes the pinned writes, and the pin is at its timestamp. The other pin must now cover that write. | **As strict.** The test was wrong to demand that collection stop exactly at any pin. Reads at a pin of the present are left to `replay-pin`. |
| `TestRecoveryOlderThanRequestKeepLeavesNoDoubt` | Its nodes are on three machines. | **Weaker.** The test was right, and the product errs on the safe side. Nothing now tests nodes that share a machine, so [the limits](../../README.md#known-issues) list that. |
| `TestRangesOnACluster`, `TestSerializableNeedsOnlyTheContactedNode` | They first wait until the follower has reached the timestamp. Any other error fails at once. | **As strict.** A follower may refuse a time that it has not reached (P4), and only that refusal, or a lock, is waited out. |
| The fake store of `transport` | It asks for 20 s of slack. No test that uses it is about silence. | **As strict**, since silence can no longer stand in for a refusal. |
| The tests of garbage in `server` and `store` | They make 10,000 and 1,000 runs, not 100 and 50. One more object in each run still fails them. | **As strict.** The limit is still the mean for a run, rounded down. |
| `TestLocalCleansUp`, `TestNodesDieWithLocal` | A port that another cluster has reserved since the command ended is not held against it. | **As strict.** Only the command holds the reservation, so a node that outlived it would not be excused. |
| `ops/audit` | Its model runs on the clock of `synctest`. | **As strict.** |

## `bug_range_id_given_twice`: another random ID

A worker now [gathers for less long](../decisions/fewer-writes.md), so the simulator draws its random numbers in another order. One line of the transcript has a range ID that is drawn at random, and that number changed.
The script, the answers and the other lines did not. A second reader found it **as strict**: the ID still differs from every other.

## The short `wide`

The small size of `wide` lasts under four seconds, mostly under its one fault, and demands one counted scan through each API. Each of an API's two callers may send just one, which the fault then holds for nearly all of its 4 s.
Under the race detector, one run's only two through the etcd API took 3.7 and 3.9 s. Nothing promises an answer in that time. Other runs met the demand with a scan of an almost empty cluster, before the fault.

It now ends with one more scan through each API, under the same load, and both **must** be answered within the usual 20 s. Its fault, seed, callers and demands are the same, and so is the full size.
That is stricter in that two scans of real data are always judged, and may not fail. It is looser in that those count towards the demand, which scans of 4 s had to meet.

A second reader found it **weaker** in one respect. The two new scans meet the demand by themselves, so it passes even if every scan of the four callers fails. In effect the limit went from 4 s to 20 s.
The old demand was of speed, and could be met before the fault. No check of an answer changed.

That form then **failed** once under the race detector, beside compilers and on a busy disk. Its last scan through the etcd API got no answer in 20 s, nor did most others, as with the known issue `starved-wide-scans`. No answer was wrong, and the first form would have passed that run.
It demanded what the system is known not to give, so it was withdrawn. The two scans now come as the load begins, and must each be answered within the first form's 4 s.
That makes certain the early scan by which most runs of the first form passed. It is still **weaker** in that the four callers' scans may all fail. Those that end are judged as before.

A second reader agrees that it is **weaker** than the first form, and than the one that failed. Its two scans come before the reshaping and the fault, so a pass no longer shows that any scan crossed a bound.
Only the full size demands that.

In the last form the two scans start with the reshaping, and need not be answered. That reader finds it **a little weaker** than the first: the limit, demand, fault and seed are the same, but each API has one more try, with no fault and no rival scan.
Those tries meet a cluster that has hardly split. The first form could pass by such a scan too, and it was wrong to count on an answer within 4 s while a node is paused.

## Other changes of that day

A second reader found these in the differences from 317f6aee. All verdicts on that day's changes are by reading.

| test | change | verdict |
| --- | --- | --- |
| The race build of `internal/client` | It has one thread, since `synctest` [crashed the detector](flaky-tests.md#a-wrong-step). | **Weaker**: the detector sees fewer orders. The client still runs on many threads in the race builds of the tests with real nodes. |
| `TestRelayClaimsOnlyAnInstantThatWillDo`, `TestRoundIsSharedOnlyBeforeItBegins` | A relay now raises its timestamp to a caller's, where it used to refuse. | **As strict**: every call now checks the timestamp. Neither had a span that has merged into one range, where the relay was wrong. |
| `TestEveryStateOfAPaymentIsSettledSafely`, `TestRecordIsNotMadeOldByASlowClock` | Their clocks count seconds. | **Stricter.** Both had [stopped testing](../decisions/mutants.md). |
| `TestCoveringReadDoesNotCountAProcessThatWasReplaced`, `TestStoreIsToldOfRefusals`, `TestPieceOfASpanDeleteInADoubtfulTailHasAnUnknownOutcome`, the backups' timeline | Each has a new case or demand. | **Stricter.** |
| The checker's demands | It also prints the one that was met most narrowly. | **As strict.** |
| The mutants | Nine [survived a test that they named](../decisions/mutants.md), for causes that were not traced, and now name another. Two more are caught by nothing. | No test changed. But the first tests, such as `TestTransferAppliesOnceWhereverThePowerIsCut` and `forgetful_majority_with_sync_counter`, **prove less than they did**. |

## The storms' forced removals pass `--no-wait`

`seam node remove --force` now [waits for the ranges](../decisions/operator-commands.md#a-forced-removal-returned-too-soon). Five calls in `testing/chaos` pass `--no-wait`, which does just what the command did before,
so their next fault comes as early as it did. No limit, workload or seed changed. A second reader found them **as strict**. No storm plays the wait.

## A slow scan's deadline

`TestSlowScanGetsThroughTransactions` has one more demand, and nothing else has changed: the scan must end within half of its 20 s. It had not failed, but with longer rests the mutant `insists-early` survived.
Its last attempt came near the deadline, which cut short the pause that makes the scan slow. A second reader found it **stricter**.

## A leader says why it waits

One refusal in the script `five_replicas` now names the nodes that the range waits for. A second reader found it as strict on safety, but noted that a follower gives the same words.
So the script now also shows that the node still leads, as that reader proposed.

## The short `wide` is strict again

It has the form of 557a10b1, which had been withdrawn after it failed: it ends with a count through each API, under the load, and both must be answered within 20 s. The two early scans, which met the demand by themselves, are gone.
[The starvation](../bugs/bug-starved-scans.md) was fixed first. A second reader's verdict is [below](#the-differences-from-ef3e152a).

## Entries that are damaged on purpose

A replica [no longer applies](../bugs/bug-damaged-entry-was-applied.md) an entry that fails its checksum, which was how the tests of checks and disputes in `kv/store` made one wrong. They now give the changed entry a new checksum.
Two followers with the same damage used to count as one opinion, so the four tests of disputes now give their digests a common source. No demand changed.
`TestCopyOfADamagedEntryOutvotesNobody` allowed a dispute. Its successor `TestEntryThatIsDamagedOnItsWayIsSentAgain` requires that all three replicas serve the right value. A second reader's verdict is [below](#the-differences-from-ef3e152a).

## A coordinator that only answers

A reminder now says when its locks are [overdue](../bugs/bug-archival-never-ended.md), and only the coordinator's own goroutine can keep those. The stand-in of `TestCoordinatorThatAnswersItsRemindersKeepsItsLocksForAWhile` answers as a stuck node does, and so keeps none.
Its times and demands are the same. A second reader's verdict is [below](#the-differences-from-ef3e152a).

## The differences from ef3e152a

A second reader went through every test, storm and mutant that lost or changed a line. No script's transcript, checker or oracle did. No seed or storm's limit changed, except as said here.

| test | change | verdict |
| --- | --- | --- |
| `TestSalvageOfACopyDoesNotEndItsOriginals` | Its old schedule now stops the ended copy before the originals must answer. A new one, with a copy that is known to be old, does not. | **Weaker, and it stays so.** The old form was run, and fails: the originals refuse while such a copy runs. That is [the cost of a fix](../bugs/bug-ended-node-leads-clients-to-old-cluster.md), in time and not in data. They must still not end, and `R36 copy-ends-originals` is caught. Stricter in that the copy may give no answer at all. Nothing read the originals while it ran; that read is back. |
| `TestOriginalsThatReturnBesideARestoredClusterAnswerNoneOfItsClients` | The ended node is off while the originals return. | **As strict** on its subject, which needs originals that serve. But its last check had become **weaker**, since a node now says the same words when it only hears from an ended peer. It now requires that the node has itself ended. |
| `TestSalvageFromOneSurvivor` | None. | It had gone **blind** in the same way, and has the same mending. The new mutant `R36 end-is-passed-on` shows it. |
| `TestSalvageOfAStrayCopyEndsNoNodeOfTheOriginals` | Its one exception is gone. | **Stricter.** |
| `TestEntryThatIsDamagedOnItsWayIsSentAgain` | Two flips, where every copy had one. | **Stricter** in that all three must serve, which a flip without end would rule out. **Weaker** in that its reads had become recent ones. It makes current ones again too. |
| The tests of checks and disputes in `kv/store` | A changed entry gets a new checksum, and in disputes the followers' digests get a common source. | **As strict**: the replicas differ as they did, and the demands are the same. The common source is now the test's doing, so they no longer show how one comes about. Two followers that go wrong alike, after the checksum, outvote the right replica. |
| `TestReplicaHaltsAtAnEntryThatItCannotApply`, `TestHaltedLeaderIsReplaced` | None. | They had gone **blind** to strange writes: those had no checksum, for which a replica now halts anyway. `halt write` survived. They have one now, and the lack of one is a case of its own. |
| `TestCoordinatorThatAnswersItsRemindersKeepsItsLocksForAWhile` | Its stand-in keeps no overdue lock. | **Weaker**: the leader's bound held against any coordinator, and now rests on the coordinator's answer. Nothing showed that a real stuck one acts as the stand-in does. `TestStuckCoordinatorKeepsNoOverdueLock` now does. |
| The short `wide` | Two required counts at its end, for two optional ones at its start. | **Stricter**: it is 557a10b1's form, with a line of log. Those counts have 20 s and no fault, and meet the demand by themselves, so only the full size requires one within 4 s. |
| `TestTransactionsThatWaitHoldBackOnlyTheirOwnCallers` | The other callers come sooner after the flood. | Another moment, not a harder one. It now tries both. |
| `TestSlowScanGetsThroughTransactions` | Its scan never counts as starved. | **As strict**: it gets none of the new help. |
| `TestScanGetsThroughThoughItsSealsTakeOverASecond`, `TestSlowScanGetsThroughRangesWhoseFencesAreBriefInTurn`, `TestPruningLeavesAWholePlaceAtEveryMoment`, `TestRecoveryOlderThanRequestKeepLeavesNoDoubt`, `TestBusyKeyForgetsNoRequestID`, `TestMutations`, the etcd API's count and refusals | Each has a new demand, or has lost a mark or a favor. | **Stricter.** |
| `TestRoundOutlastsAPruneAndNotALoss`, `TestBackupIsFullOnceItsFilesOrItsHistoryAreGone`, `TestDeleteSpanTilesWhileRangesChange`, the tests of revocation, the salvage's payments, the storms' request IDs | They follow a new code, argument or rule of validity. | **As strict.** The random draws are the same. |
| `TestNext`, `TestANewPlaceTakesNoPinFromAnother`, `TestTwoJobsOfAPlaceAreJoined`, `TestAPlaceHasOneJobUnderAllItsNames` | They expect what a fix now does: a repair onto a draining store, and no refusal of a place. | As exact as before, about other behavior. |
| `TestTimestampsAreAsRoundAsTheirRateAllows` | A lead of 26 ms is allowed at a million writes a second, where 1 ms was. | **Looser**, by the design of that fix. It is no fault test. |
| The tests and four mutants of spare tables | Gone with the mechanism. | Right. |
| `R42 file-that-the-owner-cannot-see` | It names a unit test. | `TestBackupRefusesAFolderThatTheNodesDoNotShare` is unchanged, but no longer proves that guard. |

The reader's own changes only add cases and demands, except that the strange writes now have a checksum. [Another reader](#the-readers-own-changes) has since read them.

## The differences from 7a50d192

A second reader went through every test, script and mutant that lost or changed a line, and ran the old forms that are said here to fail or pass. The other verdicts are by reading. No checker, oracle, seed or storm's limit changed, except as said here.

| test | change | verdict |
| --- | --- | --- |
| `TestLoneSurvivorReadsUpToTheLastWriteAfterARestart` | It gave way to the script `bug_survivor_behind`, which waits 2 s before the kills. | **Weaker.** The old form still fails, on all three nodes. It is back as the expected failure `survivor-behind`. |
| `TestBacklogIsCompactedWithoutBallast` | It gave way to `TestSmallStoreCompactsItsBacklogOnAFullDisk`, whose store has ballast. | **Weaker.** Its load passes with a small store's ballast, but a store can still lack any when its disk fills. It is back as the expected failure `no-room-to-compact`. |
| `TestLostDiskLosesNoEntry` | It has more cases, but waits for the entry, which the first trail had to have. | **Weaker** in time. The old form fails, and is the expected failure `audit-entry-comes-late`. |
| `TestCopiesThatBackUpFirstLeaveThePlaceToTheRealCluster` | Its successor requires only that the copies' state is not restored unasked. | **Weaker**, for [a reason](../bugs/bug-copy-writes-first.md) that holds. The old form fails, and is back as the expected failure `copy-writes-first`. |
| `TestAbandonedEngineKeepsNoMemTables` | It gave way to `TestWedgedOpenIsClosedThoughTheDiskNeverWorks`. | The old form still fails, but it was **wrong**: it wedges a running engine by calling Pebble as, by reading, Seam no longer does. The new one has the case that the README named. |
| `TestUsedNodeThatMissedARestoreDeniesNoKey` | The test now tells the node of the restore, and also restarts it. | **Weaker**: nothing showed that a real restore tells anyone. `TestRestoreIntoAUsedClusterNeedsEveryNode` now does, as the new mutant `R39 restore-is-announced` shows. No test cuts a real node off in the middle. |
| `TestDamagedStoresAreKeptWhileTheirRangesHaveNoMajority` | The test sets the stores aside itself. | **Weaker**: it no longer showed what a node does with them when room is short. It now plays both ways, and looks for the very folder that was damaged. |
| `TestWriteThatMayHaveAppliedEndsInACodeThatNoLibraryRepeats` | It calls `deleteByRange` in place of `DeleteRange`. | **Weaker**: the call that users make was left out. It is back beside the other. |
| `TestTableOfACopyIsFoundThoughItBeginsAlike` | It lost its mark. | It had gone **blind**, and `R21 copies-name-tables-alike` survived: the original and its copy gave out different names even without the fix. Both are now copies, and the mutant is caught. |
| `TestTimestampsAreAsRoundAsTheirRateAllows` | Every timestamp must fit a double. A million writes a second may lead by 550 ms, not 26, and ten million are not tried. | **Stricter** on roundness, and **looser** on the lead, which `TestFloodedRangeGivesOutTimestampsThatADoubleHolds` now bounds at 80 ms. The shorter steps remain in version 2, so `TestVersion2CommitsWhereItsReleaseDid` now compares them with ef3e152a's. |
| The script `scan_fence_is_only_a_help` | The new leader must be there at 600 ms, and the answer at 800, where the answer was due at 700. | **Stricter** on the system. The old form timed the client's random pause too, and fails with 7 of 150 seeds. The new one fails with 2, only at the answer. |
| The scripts `five_replicas` and `bug_range_id_given_twice` | Other stores, and another random ID. | **As strict.** The range still ends in three zones, and the ID is still a new one. |
| `TestWatchOfALostRangeHoldsUpNoOtherAndMissesNothing` | The watch must end as compacted within 16 s, where it had to start by the clock. | The old demand was the bug. **As strict** on missed writes, and **looser** on how long the next watch of that stream waits, which is the fix's cost. |
| `TestBacklogThatIsLargerThanTheBallastIsCompacted` | It lost its mark, waits a minute and not 5 s, and would stop at 62 sublevels. | **Looser** in time, like its neighbors, and **stricter** on the ballast and the keys. In four runs it stopped below 40 sublevels, and needed under 0.2 s. |
| Three tests of disowned stores in `node` | They set the damaged store aside themselves, since a node now holds it while its ranges need it. | **As strict** on what follows, which is their subject. |
| `TestBadPageCostsNoWriteThatALogStillHas`, `TestDamageCostsOnlyWhatNoSurvivorCanRead` and the other tests of lent logs | The first is now the case "only the page is lost". Three cases expect a later entry, and the inputs have a new form. | **Stricter**: the whole plan is compared, and `TestSalvageKeepsTheWritesBehindABadPage` plays it on nodes. |
| `TestOneRestoreUndoesADeleteBesideWriters`, `TestRangeOutlastsAnyZoneWhileItsReplicasChange`, `TestLargeReadIsServedBehindStalledStreams` | They lost their marks, and use what the fix added: `--deleted-from`, version 3, and `ComposeStream`. | **As strict** where that is used, and each has a new demand. A cluster at version 2 still passes through four voters. |
| `TestLogsStayWithinTheirSettingUnderFastWrites`, `TestCoveringScanHasOneTimeoutForAllItsSteps`, `TestOldTransferIsNotCalledAbsentAtOneOfItsAccounts`, `TestWatchOfASilentRangeGetsEveryWriteAfterItsConfirmation`, the order of a `Txn`'s events | They lost their marks, and most have more cases. | **As strict** or **stricter.** |
| `TestHalvesOfAStoreVouchForEachOther`, `TestReplayShowsTheBatchesThatAMergeBringsIn`, `TestRestoreHasTheSettingsAndPoliciesOfItsTime`, `TestMistakesAreRefusedAndChangeNothing`, `TestAppliedWriteDoesNotExitAsAFailure`, `TestAnOldCopyOfAClusterAddsNothingToItsBackups`, the searches of the model of recovery, and the model of placement | Each has a new case or demand. | **Stricter.** |
| `TestWatch`, `TestImageHasNoLaterSettings` | They expect what a fix now does. | As exact as before, about other behavior. |
| The older tests of twins and of room, `TestNobodyIsAnsweredForAPartThatNeverApplied`, `TestChangeThatFindsNoRoomIsRefused`, `TestRestoreRefusesBadFilesAndThenTakesGoodOnes`, `TestOnlyTheJobsCurrentRoundRecordsAFork`, and those that now wait for a damaged node's new store | Only their set-up changed. | **As strict.** |
| `TestStormsWithPins` | If no pin held collection back in its four seeds, it plays more, up to 48. | **As strict** on safety: the four still run, and every further seed is judged. **Looser** on how soon the case must come about. It had failed for that alone. |
| `TestWrongLeaderAcknowledgesNoPutThatItsFollowersPutOff`, `TestStoreIsHeardHoweverOftenItHasRebooted` | They lost their marks, and run at version 3. The second needs the store admitted, and not only reached. | **As strict**, and **stricter**. Both bugs remain until `seam upgrade`. |
| `TestNewestDisksGoOnThoughTheirCopiesMadeMoreSyncs`, `TestNewestDisksAdmitARebootedNodeThatLastHeardTheirCopies`, `TestWritesThatHandleLargeValuesAreNotAheadOfAnothersPut` | Two lost only their marks, and the third runs at both versions. | **Stricter.** |
| The waits for a whole cluster, in the storms, `testcluster` and `node` | They pass over ranges that lack only a third node. | **As strict**: `seam status` did not count those before. |
| The tests on loop devices | A remount takes a new device. | **As strict.** It has the same image. |
| The simulator's bands | Seeds from 100,000,000,000 on repeat them at the newest version. | **Stricter.** The earlier seeds have the set-ups that they had. |
| The storm `kept` | It sets the fourth store aside itself, where it had deleted that store's tables. | **As strict** on which folders are kept, and three stores are still set aside by the node. It no longer has a damaged store without a majority. `TestDamagedStoresAreKeptWhileTheirRangesHaveNoMajority` has, without load. |
| `TestFailedSyncThenPowerCutLosesNoWrite`, `TestFailedWriteThatCannotBeReadBackCostsNoStore` | They aim at the engine's new file names. | **As strict.** Both fail if they hit nothing. |
| The tests that now cut the power through `crashfs` | A cut waits for a `Lock`, `Link` or `ReuseForWrite`. | **As strict**: a cut inside one of those could deadlock. |
| `TestLimitedScanGetsThroughThoughItsSealsTakeOverASecond`, `TestTrailHasEachActionOnceAndNoRepeat`, two tests of span deletes in `kv/eval` | The first lost only its mark. The others have new demands. | **Stricter.** |
| The fault `foreign-folder` | A foreign store with no `CLUSTER` file must now be kept, and its node not be ready. The fault then sets it aside, where the node had to. | The old demand was **wrong** once a node keeps the only copy of a range. **As strict** on safety: both refusals, the start on that store and the join remain, and two demands are new. |
| The model of recovery's check of progress | After a new search failed, it lets a range wait if a disk has returned and one of three outgoing voters is gone. | **Looser**, but by reading only on the way from three voters straight to five, which no older search takes. The way through four was already allowed that wait. Its checks of safety are unchanged. |
| `TestLogsStayWithinTheirSettingUnderFastWrites`, again | Its new cases with three nodes failed, and are the expected failure `logs-outrun-their-limit`. | **As strict** as the old form, which had one node. The moved cases keep their bound. |
| The mutants | Some follow their code or have new words, and some are new. | All were run. Only the one above survived. |

The reader's own changes only add cases and demands, except for the two copies above. [Another reader](#the-readers-own-changes) has since read them.

## Two late changes

`disk-needed` waited for a fourth node to be ready while another was dead, which `/readyz` now rules out. It waits for that once the dead one is back.
A second reader found it as strict: the puts must still succeed during the fault, and their limit now includes the node's start.

`TestFirstBackupGivesWayToALaterOne` demands a fork, where it had demanded none. That reader found it as strict too.

## From 02a9213d to 3ba8a299

A second reader went through every test, checker and mutant that was changed or deleted.

| test | change | verdict |
| --- | --- | --- |
| `TestSnapshotFinishesThoughWritesWouldFillTheLogsMeanwhile` | A step of its snapshot takes 2 s, where it took 4. The slower case is an expected failure. | **Weaker**, and the system is too. A log used to be held for five minutes, and a slow follower can now stay behind for as long as the writes last, against B10. That is `writes-outrun-a-snapshot`. |
| The two `TestLogsStayWithinTheirSetting…` | A put had 30 s, and now all had five minutes. | **Weaker**, just as writes began to wait for room. Each has 30 s again, except in the short form, which the race detector runs. The slowest case with 64 writers took 13 s in all. |
| `TestCrowdOfDeletesWhoseSpansOverlapIsServed` | It has 500 deletes and no time limit, where it had 2,000 in 5 s. It now checks their counts. | **Weaker** on time. The old form passed when run once. `TestThousandsOfDeletesWhoseSpansOverlapTakeSeconds` now has its load and limit in simulated time, but not through the etcd API, nor in the short form. |
| `TestQueueForASpanLeavesItsKeysATurn`, `TestQueueForOneSpanHoldsUpNoOtherSpan` | Their transactions became too large to share a batch, and the second lost its oracle. | **Weaker**: neither had an ordinary queue. Both play it again. A count of transactions is wrong for parties, so the limits there are 12 steps and 5 batches. |
| `TestStaleOrSwappedLogIsNeverServedFrom` | The parity is deleted too. | **Weaker**: a wrong log disk leaves the parity in place. It is now played both ways, and the store must be replaced in each. |
| Three tests of twin tables | They opened as a store that has been vouched for. | **Weaker**, and needlessly. They open as they did. |
| The script `snapshot_that_is_out_of_date` | It writes less during the snapshot, and the next write must wait. | **As strict** on the hold, whose two mutants it still catches. |
| The mutant `slow-fences-owed` | A unit test is named for it, and not the scenario. | It is caught. The scenario is unchanged. |
| Ten other mutants | They follow their code. | **As strict.** All were run, and caught. |
| The four tests of a lone node's damaged store | It must hold the store, where it had to exit. | **As strict**: it is not ready, runs no store and sets none aside. |
| Three tests of damaged copies | They set the store aside themselves. | **As strict** on what follows, and two also demand the refusal. |
| `markGone` | It enters the call after the audit. | **As strict**: it reaches the same state by the same handler. |
| `TestTwoStoresThatCannotOpenAreKeptAndSalvagedWhole` | Three cases do more harm. | **As strict.** With the old flipped bits, or the lost key and marker, other tests now demand that the ranges serve. |
| `TestRepeatIsNotAnsweredBeforeItsLostPartIsFound` | Its successor runs at version 3. | **Stricter** there. The earlier version has no such proof, and now no test. |
| The other expected failures that were fixed | They lost their marks. | **As strict** or **stricter.** |
| The simulator's client | Questions are not given to the oracle of writes. | **As strict**, as it asked none before. A false "unknown" fails the seed. |
| The etcd model, and `TestTxnThatCannotBeDoneChangesNothing` | A put may follow a delete with no end. | Right. The model still expects the refusal that is `etcd-put-and-wipe`. |
| `TestNewestDisksGoOnThoughTheirCopiesMadeMoreSyncs`, the tests of sync counters, forks and rounds, `TestSpaceReturnsAfterARestart`, `TestNoTwoTransactionsHaveOneSpan` | Their set-up changed, or they gained a case. | **As strict** or **stricter.** |
| `TestBadInput`, two tests of the bound of 3.6 MiB, `TestIDIsNotAbsentAtAKeyWhileATransactionMayHaveIt` | They expect the new limits, and "unknown" for "absent". | Right. An operand of 5 MiB is still invalid on a real node, though the client now sends it. |

The reader's changes passed 20 runs. All but the 2,000 deletes and the puts' limit, which the race detector's runs leave out, passed 20 with it too. [Another reader](#the-readers-own-changes) has since read them.

### The showings that no fix is possible

These were judged by reading. The following **do not hold**, or not as widely as they are stated.

| showing | what it misses |
| --- | --- |
| [A survivor must refuse recent reads after a second](../bugs/bug-survivor-behind.md) | A recent read may be a minute old (R4), and is exact whether or not a majority goes on writing. The second is a choice, `recentAge`. |
| [No byte is free](../bugs/bug-no-room-to-compact.md#spent-ballast-comes-back-first) | It considers only tables. A store also has logs that may be spent, and one whose ranges have other replicas could give up its data and refill. |
| [A slow voter falls behind](outages.md#no-fix-is-possible) | It names a fix, which is to slow the majority. That is a cost. |
| [A clock is past the certificates' expiry](outages.md#no-fix-is-possible) | It holds for a node that starts so. One whose clock jumps as it runs has its monotonic clock, and the time that its peers had given it. |
| [Two stores have lost part of their logs, or the third is behind them](../bugs/bug-two-stores-cannot-open.md#open-bytes-that-are-gone) | It holds if both may have lost the same thing. Two stores that each lose a table of different keys still have every value between them. |
| [A lost range stops backups and feeds](outages.md#no-fix-is-possible) | It holds for a whole backup, and for a feed's promise up to a time. It does not show that the other ranges' writes cannot be saved meanwhile. |
| [A watch through the larger side of a partition](../bugs/bug-watch-stays-on-a-cut-off-node.md) | It gives a cost of ending such streams. The known issues rightly have it as open. |

These hold: a prune beside a restore that can write nothing, the four cases of `salvage-of-damaged-stores`, a survivor's last writes, disputes, a batch's locks, lost records of requests, X12 and X13.
So does that of a table swapped before the upgrade, but only for the store alone. A comparison with the other replicas before it serves would find it.

## A forgotten author now leaves a fork (6e1f302d)

`TestPlaceOfAForgottenAuthorIsRefusedAndNotForked` became `TestPlaceOfAForgottenAuthorIsForked`. A second reader finds that **right, and stricter.**
The old test demanded the bug: with no fork, a restore gave a drill's state. The new one keeps the refusal, and demands the fork's exact time in two cases.
It gives up that an old place of the cluster's own still restores after a refused backup. That is [the fix's cost](../bugs/fork-after-400-backups.md).

## The tests of locks are strict again

Four checks had been [weaker](#what-was-left-of-the-tests-of-locks) since holds gave way to locks (12ffdbc5).

| test | now |
| --- | --- |
| `checkLegs` | A dropped leg may have no value that is later than its lock, and an applied one must. The old check excused any value whose record named another attempt. All eleven disasters pass, with 154 dropped legs. |
| `txn_waiting` | It has its old times again: 60 ms for crossed transactions, 8 ms for waiting writes, and 5 ms for a claim. The last failed, and [the system was fixed](../bugs/bug-waits-that-came-with-locks.md). |
| `txn_reads` | The scan beside a slow coordinator is back, with its 60 ms. That needed [a fix](../bugs/bug-waits-that-came-with-locks.md) too. Its transaction now has a request ID, as all of the Go client's do, since one without cannot run again. |
| `costly` | One more burden lists a range that is kept nearly full of locks. In one run it mostly had 2 to 7 MiB of the 8 that it may, where the burden that was called weaker left under 3. |

## The expected failures of a restart and of a full range

| change | why |
| --- | --- |
| `TestLedgerNearItsPeakOutlastsARestart` has a core for each node, and a control | It failed with no restart too, and so [showed nothing](../bugs/bug-restart-near-the-peak.md). It still allows no failed request. |
| `TestPutBeyondTheLeewayDoesNotStopARangeWhoseDisksAreSpent` is an ordinary test | Its case is fixed and unchanged, and it has two more. The expected failure now also kills a node. |

## From 0dcd380a to 051b97aa, and 4f32d086

A second reader went through every test, script, checker and mutant that was changed or deleted.

| test | change | verdict |
| --- | --- | --- |
| The changes of 4f32d086 | They restore cases and limits. | **Stricter.** Each keeps its earlier case and demand. The 500 deletes still get 25 batches. |
| `checkLegs`, `txn_waiting`, `txn_reads`, `costly` | [See above](#the-tests-of-locks-are-strict-again). | **Stricter.** |
| `TestSalvageKeepsAWriteThatEveryStoreHasLost` | None, but the mark's parity now mended its damage. | **It had stopped showing its bug.** It now loses that parity too, and fails as expected. |
| `TestStuckCoordinatorKeepsNoOverdueLock` | Its node leads the session's home. | **Narrower**, as the code now has another path for any other home. It plays both. |
| `TestStaleOrSwappedLogIsNeverServedFrom`, `TestTwoStoresThatCannotOpenAreKeptAndSalvagedWhole`, `TestSalvageKeepsTheWritesBehindABadPage`, `TestOnlyNodeIsSalvagedThoughItsStoreCannotRun` | They do more damage, or parity would mend it. | **As strict.** One bad page may now cost no key, where it could cost four. |
| `TestUnreadableEndOfALogThatWasAcknowledgedIsNotWrittenOver` | It resets the mark, where it deleted it. | **As strict.** A missing mark is now refused by itself, which would hide the counter's guard. Its mutant is caught. |
| `TestHalvesOfAStoreVouchForEachOther`, `TestFailedMarkAcknowledgesNothing` | The mark goes with its log, and fails only once the log is open. | **As strict.** A wrong log beside the store's own mark is played on a real node. |
| `TestLogIsMarkedOnlyWhileARangeHasNoOtherVoter`, `TestRevisionThatNoResponseCanHoldCompactsOnlyItsWatches`, the etcd model | They expect a mark, the events, and a put before a delete with no end. | Right: each demanded a bug. The second now reads one fragment, and `TestWatchGetsPastARevisionOfAnySize` reads all. |
| `TestProgressWaitsForTheWatchedRangesAndNoOthers` | It resumes a stream that ends with `Unavailable`. | **As strict**: no progress may pass the write for the same minute. |
| The tests of forks | They follow the new records of authors, and the proof that an earlier release's manifests need. | **Stricter** in that no unproven place is taken. **Weaker, as the system is**, in two ways. Such a place is forked only if an unknown command wrote there. And a cluster's own place is refused if the earlier release stopped its job, which a deleted test had accepted. |
| `five_replicas` | It ends on A, C and E. | **As strict**: those are three replicas in three zones. |
| `TestDamagedStoreIsReplacedAtOnceThoughItsNodeHasMoved`, `TestRemovalOfOneOfFiveReplicasSaysThatTheyHaveNowhereToGo` | As ordinary tests they wait 40 s and a minute, where they waited 15 s and 10 s. | **As strict** about the bugs, which waited five minutes and for ever. The second now demands the error. |
| `TestStoreThatIsSetAsideEndsNoDispute` | If the keep is refused for a voter that is away, it removes that by force, and the keep must then succeed. | **As strict** about the dispute. [The refusal is right](flaky-tests.md). `TestDisputedRangeIsRepairedOnceAReplicaIsKept` fails if a voter that is known to have its copy causes one. |
| The expected failures of `halted-replica-stays` and `senseless-data-exits` | Tests of a node replace those of a store. | **Another demand.** The whole store is replaced, and for a halted replica only after `node.dead-after`. The old tests asked for that replica alone, within a minute. |
| Those of `refusals-after-a-lost-range` and `too-large-uses-up-its-id` | They were rewritten. | **Another demand**, and by reading the old forms would still fail. The first tests the two halves of its fix apart. The second's ID is still used up, and only its error changed. |
| The other expected failures that were fixed | They lost their marks. | **As strict** or **stricter.** |
| The expected failures of `restart-near-the-peak`, `full-range-waits-for-writes`, `span-delete-by-new-clients` and `upgrade-link-moved-on` | The first has a control. The next two are harder, and their old cases are ordinary tests. The last follows its code. | Right. |
| Two new tests of the memory of span deletes | They allow 9/8 and 9/4 of the share, where they allowed the share. A third, on a real node, passed without the fix and was deleted. | **Weaker, as the system is**: the tighter bound [shut other callers out](../bugs/bug-memory-outside-the-plan.md). They also demand that it no longer does. |
| Two new cases of a dispute during a reboot, and the new test of a clock past a certificate's expiry | The cases became expected failures, and the test demands a refusal. | Right. The fixes that they showed were unsafe, and were undone. |
| `TestCertificateThatEitherClockCallsExpiredIsRefused` | Its node is out of touch for 2 s, where it was for two hours. | **Weaker, as the system is.** The cluster's time now counts against a peer for only a minute, since a wrong one shut peers out for good. Another test holds it for clients. |
| Three hand-made HTTP requests | They name a library. | **As strict.** Without that their connections would close, and they would test nothing. |
| The simulator | It keeps the marks of applied entries across a kill, saves parity on a bad disk, and delays a rationed answer. | Right: a node does all three. |
| Fourteen mutants | They follow their code or their test. | **As strict.** All were run, and caught. The new `large-revision-in-order` was dropped for its time, and its test stays. |

[Another reader](#the-readers-own-changes) has since read this reader's own changes.

## The readers' own changes

Another reader, who wrote none of them, judged these by reading.

| change | verdict |
| --- | --- |
| 30912dd0 | **Stricter.** It adds cases and demands. The strange writes' checksums take away a second reason to halt, which has a case of its own. |
| 17b1b6d0 | **Stricter.** The two copies of an engine start more alike than a copy and its original did, so their tables are harder to tell apart. |
| 1a47e925 and 87f4ebd3 | The first changed no test. The second is **stricter**: it keeps both cases of a stuck coordinator, and adds two. |
| 0d0dcdee, `TestStoreThatIsSetAsideEndsNoDispute` | **As strict.** The 8 s of refused reads come before the change. One refusal alone is excused, and the keep and the read must still succeed. |
| 947650ca | **Stricter.** The expected failure loses the parity that had come to mend its damage. The other tests share that helper. |
| `testing/crashfs` | **As strict.** A cut can still come before and after each of the three calls that it waits for. |

## From 051b97aa to 7826ae88

A second reader went through every test and mutant that was changed or deleted.

| test | change | verdict |
| --- | --- | --- |
| The scenario `intruder` (9da5e0c7) | Its 3,000 idle connections name a library. | **As strict.** `node` is on the list in `keepalive.go`. Without it each would be closed after one answer, and none would idle. |
| `TestUnprovenPlaceIsNeitherTakenNorForked` | It is `TestUnprovenPlaceIsForkedUntilItIsAdopted`. | The old one demanded the bug. **Stricter**: the same five places are refused, each with a fork at an exact time, and a following job is too. |
| `TestUnprovenPlaceIsForkedIfAnUnknownCommandWroteThere` | Deleted with its mechanism. | Right. Every unproven place is now forked, whatever the audit trail says. |
| `TestSlowPlaceUnderAnotherNameIsNotForked`, `TestStopDoesNotHideACopyOfAnEarlierRelease`, `TestRestoreRefusesAClusterThatHasForgottenLaterRequestIDs`, the baselines' `start` | They follow their code, or share a helper. | **As strict.** No step, setting or demand changed. |
| `TestNodesThatAreAskedAboutAWriteOffHaveItsEntry`, `TestWallTimeIsUnsureWhileNoClockIsOutvoted` | New words, and a new demand each. | **Stricter.** |
| The expected failure `TestTableThatWasSwappedBeforeTheUpgradeIsFound` | `TestValueThatWasSwappedBeforeTheUpgradeIsNeverServed` replaces it. | **Another demand**, and the one that is promised: no wrong answer from a cluster, where one engine had to refuse to open. It plants a value and not a table. A cluster's only node, where nothing can be compared, now has no test. |
| The mutants `R22 disputed-is-silent` and `door admin` | They follow their code. | **As strict.** Each takes out the whole condition. |

## After 7826ae88

The same reader read these as they landed.

| test | change | verdict |
| --- | --- | --- |
| `TestUnprovenPlaceIsForkedUntilItIsAdopted` (eeef6326) | A following job ends, where it waited. | **Stricter** about safety. The forks are the same. |
| `TestSlowReaderGivesWayToALaterLargeRevision` (6016b2ff) | Deleted with the fix that was undone. | **Weaker**: its case is an open bug again, and nothing showed it. It is back unchanged, as an expected failure. |
| The expected failure of `expired-gets-in-at-start` (71a68830) | It asks for a refused call, and not a refused handshake. | **Another demand.** A caller in doubt may connect, and `TestCallerInDoubtIsServedOnlyByANodeThatHasListenedInVain` holds what it gets. |
| `TestNodeTakesNoWriteUntilItHasHeardTheTime`, `TestIdleWatchesAreToldWhereToResumeBeforeALargeRevision`, `TestMistakesAreRefusedAndChangeNothing` | More cases, and a comparison in doubles. | **Stricter.** |
| `TestWrongLeaderAnswersNothingUntilAnObjectionCommits`, `TestOldVersionThatWasSwappedBeforeTheUpgradeIsNeverServed` | They lost their marks. | **Stricter.** The steps and demands are the same. |
| `TestBackupIsFullOnceAReplicaThatItMayHaveReadIsFoundWrong`, `TestSilenceDoesNotShowThatAStoreHasTheLastCopy`, `spendDisksUnderAPut`, `startWithAnObjection` | They share a helper. | **As strict.** |

## Request IDs over HTTP, and the kind of a question

[The verdicts](#the-second-reading-for-release-04) are below.

| test | change | reason |
| --- | --- | --- |
| The scenario `spilled-ids`, and `seam-chaos replay` | A write with no ID that goes over HTTP is given a random one, which nobody repeats. | HTTP now refuses it otherwise. The seeded choices are the same, and the checkers still allow it once at most. |
| `spilled-ids`, `replay`, and the tests of a salvage's and a restore's statuses | They ask about a transaction with `TransactionStatus` or `transaction`. | A question with no key is now invalid. The demands are the same. |
| `TestOnlyLibrariesThatRepeatNoPostKeepTheirConnections`, `TestLibrariesThatRepeatAnyPostNeedARequestID` | `TestEveryLibraryKeepsItsConnection` and `TestNoWriteOverHTTPAppliesTwice` replace them. | The first demanded the bug. The second's demand now holds for every library, and for transactions too. |
| The two tests of restores that set `request.keep` under a minute | They demand a warning, where they demanded silence. | The command now gives one. |
| The other tests of `publicapi` | Their caller gives an ID to each write that has none. Three cases that are about writes with no ID go over gRPC. | Otherwise a mistake would be refused for the wrong reason. |

## Cluster version 4, and the end of 0.2 as a peer

[The verdicts](#the-second-reading-for-release-04) are below. [The decision](../decisions/dropping-a-release.md) has the reasons.

| test | change | reason |
| --- | --- | --- |
| The scenarios `upgrade` and `upgrade-calm` | They go from the real 0.3 to this build, with the same steps, load and limits. They no longer look for compressed entries. | The stand-in is gone, and version 4 has no format yet. |
| `TestRollingUpgradeDuringAStorm` | Any batch that may have version 4's formats must find its receiver's folder closed to the earlier build, and one must be sent. | It replaces the halt at a compressed entry. The mutant `format-is-gated` is still caught. |
| Every seed of the simulator, and its scripts | They run at the newest version, and the band from 100,000,000,000 at the oldest. | Version 2, at which they ran, is no longer written. The seeds and transcripts are the same. |
| `TestWrongLeadersMergeStopsNoOtherStore` | Its altered entry gets a checksum. | Every change now has one, so the entry was dropped before it could do the harm in question. |
| `TestNextByPolicy` | Two cases have a fourth zone, one expects a pair to leave, and one is new. | They expected the steps of version 2. |
| `TestAnyRangeComesToItsPolicy` | It passes over a range whose only possible fourth voter would weaken it. | Such a range should stay at three. It is **weaker** about their spread, which is [an open bug](../bugs/held-at-three-is-not-spread.md) with an expected failure. |
| `TestTxnKeepsNoOrderUntilTheUpgrade`, `TestStatusThatCannotBeProvedUntilAnUpgradeIsUnknown`, and half of `TestWritesThatHandleLargeValuesAreNotAheadOfAnothersPut` | Deleted. | They tested version 2. |
| `TestNodeWhoseComparisonHasStalledIsNotReady` | `TestNodeIsNotReadyUntilItsInheritedReplicasHaveMatched` and `TestInheritedReplicasAnswerNothingUntilTheyMatch` replace it. | The timeout that it moved is gone. The second stalls a real comparison for 20 s. |
| `TestOldClusterKeepsItsRecordsThroughAnUpgrade`, `TestFirstReleasesClusterGoesOnToTheNewestVersion` | They wait for version 3, where they expected 2. | An earlier folder is now raised to that. |
| `TestPowerCutDuringAnUpgradeIsHarmless`, and the other tests of archives | They run more archives. `TestFirstReleaseIsRefusedAndToldWhy` fails without the history, where it skipped. | They are stricter. |
| The expected failure of `table-of-a-copy` | It is an ordinary test. | It passes. |
| The expected failure of `upgrade-link-moved-on` | Deleted. | [No program can pass it](../bugs/upgrade-link-moved-on.md) together with `TestUnprovenPlaceIsForkedUntilItIsAdopted`. |

## Salvage, expiry and differences

[The verdicts](#the-second-reading-for-release-04) are below.

| test | change | why |
| --- | --- | --- |
| The expected failures of `expired-gets-in-at-start` and `wrong-replica-serves` | Deleted. | They demanded that a lone node know the time, and that a wrong replica be silent before any comparison. Both are edges of the fault model. What could be fixed has ordinary tests. |
| `TestNoRecordAnswersForKeysThatAnotherRangeMayHaveLost` | It takes the lists of keys out of two records in the salvage's files. | It made such records by running at version 2, which no cluster now does. Its steps and demands are the same. |
| The checkers of payments, in the simulator and in the `salvage-` scenarios | A failure prints the span's support and `until`. | The conditions, the loads and the order of random draws are the same. |

## Leaders of lagging and slow stores

[The verdicts](#the-second-reading-for-release-04) are below.

| test | change | reason |
| --- | --- | --- |
| `TestLaggingStoreRelievesOnlyASlowerLeader` | It is `TestLaggingStoreRelievesOnlyAFarSlowerLeader`. Its leader waits 60 ms and not 10, and it has a fourth case. | A lagging store that was 1 ms quicker was given leaders, which [overloaded it](../decisions/detours.md). |
| `TestAQueueIsNoSlownessWhenThePeersHaveOneToo` | In the case that must shed, the waits are 12.5 ms against 2.5, and not 5 against 1. | The old case is a small wait beside busy peers, which must now shed nothing. `TestSmallWaitIsSlownessOnlyBesideIdlePeers` has it. |

## Edges of the fault model

The expected failures `tail-lost-with-its-mark`, `wrong-replica-refills-others`, `salvage-of-damaged-stores`, `revision-in-a-double` and `copy-writes-first` are deleted.
They could fail no run, and each demanded what no program can do: to find data that no disk holds, to know which of two clusters the operator means, or to change what a double is.
Each is now a sentence in [the fault model](../../docs/guarantees.md#outside-the-fault-model), or in the guide to etcd's API.

## Rounds are run only by workers

[The verdicts](#the-second-reading-for-release-04) are below. [The decision](../decisions/scheduling-rounds.md#lending-goes) has the reasons.

| test | change | why |
| --- | --- | --- |
| `TestOneReaderAtATimeRunsARound`, `TestReaderWhoseErrandHangsIsRelieved`, and their two mutants | Deleted. | No reader runs a round any more, so none can be stuck in one. |
| The store's threaded stress tests | They call `Receive`, where they called `Deliver` and ran any round that it returned. | That is what the network now does. |
| The scenarios that delay threads | `seekBuffers` is named in its new file. The aim at replication also has `schedule.go` and `logwrite.go`. | Code that was aimed at has moved there. |
| `TestBusyFollowerAppliesLateUnlessSomebodyWaits`, and the test of bad pages that lists garbage | They reach the same state by its new names. | The types were cut. |
| The build with delayed threads | It also hooks `txn`, `cluster` and `membership/quarantine`. | They had moved out of `kv`, and lost their hooks. `TestEveryAimNamesCodeThatExists` failed for the locks and the coordinator. |

## The second reading for release 0.4

A reader who wrote none of the changes above read the differences in the tests, transcripts, oracles and checkers since 0ef29376, and compared the lists of tests and of mutants.
Seventeen names of tests and two mutants were gone. Each is accounted for above, but for `TestStormsAtTheNewestVersion`, which is now `TestStormsAtTheOldestVersion`. No earlier test gained a skip.
The reader made the repairs below, which nobody else has read.

| test | verdict |
| --- | --- |
| `TestAnyRangeComesToItsPolicy` | **It was weaker, and is repaired.** [The bug](../bugs/held-at-three-is-not-spread.md) is fixed. A range that is held at three must have the best spread that three can have. The seed and the 50,000 cases are the same. |
| The tests that ran at version 2, and now run at 4 | **They were weaker, though their text had not changed.** Three mutants survived for it, which the next table has. No storm now makes entries of version 2, though an upgraded log can hold them. Only unit tests and the saved folders apply those. |
| The oracle, for a read with `if_unchanged` | **As strict.** No simulated caller sent one before. Its timestamp must be the one asked for, and its items are judged at it. Its `changed` is not judged alone, but the scan that rests on it is still judged as a current read. Half of the scans now try that way before they fence. |
| `TestScansAreSnapshotsWhileRangesChange` | **It failed 8 runs of 60, and its fake node was wrong.** That ignored `not_before`, and `if_unchanged` on a span, on which small scans now rely. A real node honors both. With the fake mended it passed 300 of 300, with the same seeds and demands. |
| `TestScansAskNoMoreThanTheyNeed` | **Looser by one request**, in one case of five. It is a budget and no fault test, and the seventh request is [a cost that was chosen](../decisions/small-reads.md). The other four are the same. |
| `TestRollingUpgradeDuringAStorm` | **As strict, after a repair.** A folder that could not be read counted as checked, and no longer does. Until version 4 has a format, no test sends one across a real upgrade. |
| `upgrade`, `upgrade-calm`, and the tests of archives | **Stricter**, since they run the real earlier program and more folders. |
| The tests of lagging and slow stores | **As strict, for rules that were changed on purpose.** Each new threshold has a case on either side. The old cases, a leader that waits 10 ms and a wait of 5 ms against 1, now have the opposite outcome. |
| Late apply, the stress tests, and the tests of `raftgroup` and `mvcc` | **As strict.** They use new names for the same state. |
| The model of sessions | **As strict.** Its thirteen scenarios keep their calls and budgets, and none needs `-long`. Two checks are relaxed only for add locks. The check of deadlocks now also excuses a session that has lost its home. |
| The two tests of lending | **Nothing is lost.** The code that they tested is gone. |
| The scenarios that delay threads | **Stricter** than after the folders moved, and aimed at the same code as before that. |
| HTTP's request IDs, the questions about them, and the checkers of payments | **As strict.** `TestNoWriteOverHTTPAppliesTwice` is stricter than what it replaces. |
| The comparison of inherited replicas, the salvage's records, and `TestNextByPolicy` | **As strict.** |
| The eight expected failures that were deleted unfixed | **No run is weaker**, since none could fail one. Six demand what no program can do. `wrong-replica-serves` and `expired-gets-in-at-start` could be met, by comparing replicas at each read and by a lone node that admits nobody. Those two are limits that were chosen, and the fault model has both. |
| `cmd/seam-test`, against the Makefile and `.ci/run` of 0ef29376 | **As strict.** It asks each program for its tests, fails one that gives no verdict, and repeats none. The race suite had `-short` before. The storms that overload get eight cores, and so their 4,096 clients. Two things differ: the expected failures are only compiled, and a node sees four or eight cores where it saw all, so it runs fewer threads. |

### The mutants

Of 1,079 mutants, 929 were run: 922 were caught, and 7 needed attention. Those judged by whole nodes or real processes were left out, and the run was stopped before its end.
So not every judging test was also run with all the guards in.

| mutant | what was wrong | what was done |
| --- | --- | --- |
| `R3 cut-alike` | Only an entry of version 2 is cut short, and the store's tests no longer make one. | `TestEveryReplicaCutsACostlyEntryOfAnEarlierVersionAtTheSameWrite` is new. |
| `R26 lost-part-raises-doubt` | From version 3 on, a repeat's proof gives the same refusal. | Its test also requires the doubt. |
| `R32 repeat-after-the-first` | The proof waits for the same part. | It is marked as spare. The script fails with both guards out. |
| `R22 copy-before-a-logged-verdict` | A leader now keeps its difference until the verdict applies, which hid the guard. | Its test also has a later leader, which knows only the log. |
| `R17 sealed` | It no longer compiled. | Its entry is mended. |
| `R22 contradicted-leader-stops`, `R22 doubted-leader-answers-no-write` | They survive, and did at 0ef29376 too. A leader that knows of a difference is already silent, which may hide both. | The first guard was spare, and is deleted with its mutant: an objection implies a known difference, which already stops reads, and with the guard the same leader was only elected again. **The second is open.** Only a blind put can now reach it, and its answer needs no data. `TestLeaderAcknowledgesNoPutThatFollowsTheVerdictInItsLog` has since caught it. |

A first try at the later leader kept the old one down. The wrong replica was then not caught up within 10 s, with the guard or without, and the range committed nothing.
That looks like the known issue `dispute-behind-reboot`, but was not traced. To see it, give that test's second case only the step `crash A kill`.

## Values in files of their own

No limit changed. The engine's tests now keep values in value files unless they ask otherwise.

| tests | what changed | why |
| --- | --- | --- |
| Those that use `largeValues`, `addBlocks` or `copiesThatBeginAlike`; `TestCorruptTableIsNeverServed`, `TestFlushGoesOnBesideABadPage`, `TestInstallBesideABadPageKeepsTheKeysAroundIt`, `TestFlushedTableDoesNotLieOverWhatItLeaps`, and four tests of the ballast's size | They set `ValuesInTables`. | They aim at an offset in a table, or need tables of some size. So they run on the layout that they had. `values_test.go` has the same harms for value files. |
| The tests of stale sectors, bad pages, holes, a full disk and space that returns | They run once with each layout. | |
| The simulator | Every version goes to a value file. Seeds in the upper half of a band also gather. | Its values are too small to leave the tables otherwise. |

**A second reader's verdict: as strict, but for one loss that is now made good.**

- The first two rows keep every assertion, and run on the layout that they had. The three tests of the ballast that use `openBallasted`, and `TestInstallBesideABadPageKeepsTheKeysAroundIt`, also passed one run with value files.
- `TestCorruptTableIsNeverServed` now finds its table on any level. It spoils the same byte.
- `TestRandomOperationsMatchTheModel` is not listed above. It draws the size from which values are apart, and also gathers, so each seed has another history. Its judge is the same.
- The simulator's newest version no longer has small live values in tables, as real stores do. Its oldest version and the engine's model still have them.
- The storms' damage became weaker with no change to its code. See [the kinds of file](#kinds-of-file-to-damage).
- The scenario `corrupt` now spoils value files with the tables, so either may be what gives the store away. The engine's tests hold each by itself.

## One sync for a write

No existing case changed its limits, workload or seed.

| tests | what changed | why |
| --- | --- | --- |
| `TestCrashAtEveryFileOperation`, `TestFilesStayWithinMaxBytes` | Each body is now a function, which a new test also runs with copies. | The old ones still cover format 6. |
| The scenario `corrupt` | It flips byte 5,000 of each log file's frames, and no longer of the file. | In format 7 that byte is on a shelf. Damage there loses nothing and is passed over, as it is in `SYNCED`. |
| The mutant `every-log-marks` | It takes out the same call, under its new name. | |

The other tests of marks, `TestFailedMarkAcknowledgesNothing` among them, are as they were, and so meet only frames with marks. `copy_test.go` has their counterparts for copies.

**A second reader's verdict: all three are as strict.** The model of crashes draws no further random number unless it copies, and the test of sizes writes the same 4 KiB. `corrupt` falls back on the old offset in a file with no frames.
One test had no counterpart. `TestFailedWriteThatCannotBeReadBackCostsNoStore` has a lone node, which makes no copies, and [with copies its promise was broken](../bugs/failed-write-with-a-copy-cost-the-store.md).

## Deadlines, ceilings and computed keys

[A second reader](#a-second-reader-on-the-changes-for-version-4) has judged these.

- The `replay` storms' postings now draw a ceiling, a deadline and lines under computed keys, and their audit checks each. Every earlier check still applies to every posting. The draws change what each seed sends.
- Two tests of the limit on a transaction's keys put 129. They now put 8,193, and the plan's test also requires 129 to be refused if one is a span.

## Add locks

[A second reader](#a-second-reader-on-the-changes-for-version-4) has judged these. No earlier seed or scenario is judged differently. Two checks are looser in the new runs alone.

| check | in the new runs | why |
| --- | --- | --- |
| The simulator's order of all operations took a key's versions to take effect in the order of their timestamps. | From seed 71,000,000,000 on, two quiet adds may take effect in either order, if nothing has read or written their key in between. | Seed 71,000,000,106 showed them so, with clocks 2 ms apart. [The decision](../decisions/add-locks.md#what-the-simulator-found) says why no lock can prevent it. The checker of real clusters is as strict as before. |
| The simulator fails if a range cannot bear out an effect. | Not after the salvage in `TestRepeatsUnderAddLocksAfterASalvageAreAnsweredTruly`. | Under an exclusive lock the grant tells of the doubt, and the range is never asked. That test's own judge still requires a reason for each refusal. |

## Dropping a dead voter early, and five replicas for the first range

[A second reader](#a-second-reader-on-the-changes-for-version-4) has judged these. No limit, timing, workload or seed changed. The first two rows excuse [the price of the early drop](../decisions/farewells.md#the-price), which is a real loss of availability.

| test | what changed | why |
| --- | --- | --- |
| The simulator's rehearsals and healing (`lostOneOfTwo`) | A range also counts as stranded if a voter has been dropped early, it has two voters, one of those is lost, and the dropped store is not. A salvage must then keep every acknowledged write. | Seeds 101, 265 and 379 lose a survivor just after a drop. No range can go on from that. |
| Script `last_copy_of_a_right_half`, second case | It sets `node.drop-after=1h`. Its transcript is the same. | It needs the vote of a node that was cut off for 45 times `node.dead-after`. |
| `TestRepairIsPaced` | It does not count the lost store among the learners. | That store is now a reserve during the repair, and is sent nothing. |
| The simulator's `checkPolicy` | It expects five replicas of the first range where the stores suit that. | That is the new rule. |
| `shunned` and `setReplicas` in package chaos | The first range may have five voters, if it wants five. | The same. |
| `newSite` in package node, and the scripts' `Config` | They set `replicas.first=3`. No test or transcript is changed. | Those tests choose which machines vote. Script `first_range_has_five` has the default. |
| Scenario `zone` | It sets `replicas.first=3`. | It counts on one replica of each range in each zone. |
| The simulator's `scanReplicas` | Only in the new band with distance, it asks each replica again after a second. | A follower waits 30 ms for its leader, and then sends the client there. |
| `TestNodeServesNoDataUntilItHasHeardTheTime` | The keeper's two calls are among those that are open. | They are for nodes alone, and serve no data. A sole keeper would otherwise wait for the node that waits for it. |
| `TestStatefulSet` | It also runs the `preStop` hook. | It is new. |

The scenarios `upgrade` and its calm twin also send a ceiling, a deadline and a computed key between their steps, which must be refused until the upgrade is final. Their faults and limits are as they were.

## Floors, and many ranges

[A second reader](#a-second-reader-on-the-changes-for-version-4) has judged these. No fault's limit, timing, workload or seed changed.

| test | what changed | why |
| --- | --- | --- |
| The model in `floors` | It has an old disk, and a leader inherits its votes' floor without an entry. Its second model, of rows sent by cursor, is gone. | The first is what was built, and the second [was not](../decisions/idle-ranges.md#how-the-rows-travel). |
| `TestStoreOfAnySizeChecksAllItsRangesWithinAnHour`, `TestSmallStoreChecksNoFasterThanItsRate` | `TestChecksReadLittleAtAnySizeAndKeepUpWithTheirTurns` replaces them. | A large store no longer checks all within an hour, and a small one may read 16 MiB a second in place of 12. |
| `TestHalfOfAPartitionCountsAsOutnumbered` | It passes sets of voters in place of routes. | The function takes those. |

## A second reader on the changes for version 4

The reader wrote none of them, and read every existing test, transcript, checker and oracle that changed between 305697d3 and b96dfcbc, but for those in `internal/storage`. A verdict is by reading, unless it names a run.

### Weaker

| test | finding |
| --- | --- |
| The simulator's `lostOneOfTwo` | **Weaker.** Three seeds failed on the early drop, and the oracle was changed, not the system. A range that used to go on now needs a salvage, which must still keep every write. The manual states that price. But the excuse is also wider than the price: one early drop anywhere in a run excuses every range that has two voters and loses one, however it came to two. Seeds 1 to 400 had 68 early drops, and used the excuse in 6 of 1,619 rehearsals. In one of those the range had no dropped store among its members. [It now goes by the range's own drop](#the-excuse-for-an-early-drop-goes-by-the-range). |
| `last_copy_of_a_right_half`, second case | **Weaker**, for the same reason. Its guard is tested as before, but under `node.drop-after=1h`. Nothing plays that story with the default. |
| The simulator's layout of values | **Weaker.** At version 4 every version goes to a value file, where a node keeps those under 64 bytes in its tables. So balances are simulated as a node stores them only in the seeds of the oldest version. With the node's threshold put back by hand in every other cluster, seeds 1 to 400 passed. The seed should choose. |
| `TestChecksReadLittleAtAnySizeAndKeepUpWithTheirTurns` | **Weaker, with its promise.** A wrong replica on a node of 1 TB may serve for 21 hours in place of one. The manual says so. |
| `TestAFollowingBackupKeepsItsChainShort` | **Weaker, with its promise**, and not listed above. A chain may have 50,000 rounds in place of 5,000. The old case is still there. |

### As strict

| test | finding |
| --- | --- |
| The replay's postings and their audit; `upgrade` and `upgrade-calm`; `TestStatefulSet`; the model of floors; the fake S3, which now lists in pages | Stricter. Each keeps every condition and gains some. The deleted model of rows by cursor tested nothing that exists. |
| The oracle's order, with `AddsCommute`; `mayLose` after a salvage | As strict in every earlier run, where both are off. With the first on, a read or another write still comes after the whole run of adds before it, and before the whole run after it. |
| `TestRepairIsPaced` | It leaves out only the lost store, which is sent nothing. |
| `shunned`, `setReplicas`, `checkPolicy` | As strict for every range but the first. For that one the first two take its own word for three or five, and the third asks the product's `SuitsFive`. Script `first_range_has_five` is what holds it to a number. |
| `newSite`, the scripts' `Config` and `zone`, with `replicas.first=3` | As strict for what they test. They no longer run the default, which the storms do. |
| `corrupt` | It still damages a frame of each log file, and requires the node to find that. `state/*.sst` now matches value files too, so it no longer shows that damage to a table alone is found. |
| `scanReplicas`, the audit's image, the pins' thresholds, the feeds' rounds | Each exception is for something new: distance, the floor's log, a cursor's span and idle ranges. A pin still binds every range. |
| `TestNodeServesNoDataUntilItHasHeardTheTime` | The two open calls return no keys. |
| The limit of 129 keys; the numbers of rules; the layers | They follow the product. A span still has the old limit, and a citation must still name a rule. |
| The mutants | Fourteen follow renamed code. `R22 contradicted-leader-stops` went with its guard, and its test is unchanged. |
| All others | Only names, arguments or new cases. |

### Two runs that hardly met add locks

The reader made this change. [Another reader](#the-reviewers-own-changes-read-again) has judged this. Runs without `txn.spread-from=1` send what they did, with the same limits.

| what was wrong | how it showed | now, with `txn.spread-from=1` |
| --- | --- | --- |
| Half of the coordinators that die were meant to take add locks. | They claimed cluster version 3, so none did. | All may. |
| The storms' transfers move up to 2^40, and no add above 2^37 takes an add lock. | With the first mended, 59 and 71 adds of 300 transfers qualified, in two runs of `dead-coordinators`. | Amounts and the floor are a 16th of that, and 618 qualified. |

So the earlier passes of `bank-spread` say little about add locks. The replay's transfers and the benchmark's have small amounts.

## Kinds of file to damage

[Another reader](#the-reviewers-own-changes-read-again) has judged this. The simulator and the storms of real nodes choose a kind of file, and then a file. A kind was a name without the digits at its ends, so each value file was a kind of its own.
The more of those a store had, the less often its logs, its manifest and its marks were harmed, and no value file ever got another's blocks. They are now one kind, by one function for both.
That changes which file a seed harms. No limit or judge changed. The simulator's stores are also given their sync counter's count as they open, as a node's are.

## The reviewers' own changes, read again

| change | verdict of one who did not write it |
| --- | --- |
| Kinds of file to damage | As strict. Only value files' names are folded, so each other kind has the share of damage that it had before they existed. |
| Storms with forced add locks | As strict. Other runs keep their amounts and floor, and their dying coordinators are again those of 0.3. In forced runs both shrink by the same factor, so balances meet the floor as often. |
| Quiet adds beneath an unanswered one | Without `AddsCommute` the oracle is as before. With it, it allows just what the guarantees now allow. That is less than one coordinator gives: a caller who saw the first transaction on another key can find its own add dated earlier. It is one more reason that spreading stays off. |
| `lostOneOfTwo`, tied to its range | Stricter than the version that it replaces. It still excuses what 0.3 survived, which is the stated price of the early drop. |

## An add beneath one that had committed

[Another reader](#the-reviewers-own-changes-read-again) has checked this. It was judged and changed by a reader who had not written add locks.

Seed 71000000094 fails at "transactions: do not spread while rounds are slow". A quiet add had committed with a timestamp ahead of its counter's range, and its Unlock was on its way.
A second was sent then, and got a timestamp 80 ms earlier. The oracle called that stale, since it took a change as known once its home had decided.

**The oracle was wrong.** The first add holds its lock from before its Commit until its Unlock, and until then neither it nor a repeat is answered (R30, R32).
The second is deferred behind that lock (R62), and current reads of the counter wait for it. So every current read has both adds or neither, and the order of Commits explains every answer. Floors hold in both orders (R61).

The caveat in the guarantees is right, but left one thing unsaid. A caller can read the first transaction on *another* key, then send the second, and still get the earlier timestamp.
A feed, a read of the past and the counter's time of modification then show the order of the timestamps. The guarantees now say so.
`TestNoCurrentReadSeesAnAddWithoutOneThatCommittedBeforeIt` plays that, with a get, and with a scan that begins at each of four stages.

| with `AddsCommute`, which only the storms that spread set | must have a later timestamp than |
| --- | --- |
| A quiet add | Every change to its key that had committed, **except** a quiet add that had been neither answered nor read on that key. A repeat's answer counts. |
| Every other write, and every current read | Every change that had committed, as before. |

The check of one order in real time is unchanged, and still dates a transaction by its Commit. A rehearsal's history now inherits `AddsCommute`.
The seed passes at that commit with the new oracle, and is among the regressions, though later commits change its course.
`TestOnlyAnAddGoesBeneathAnAddThatNobodyHasSeen` has nine wrong histories that must still be noticed.
With `AddsCommute` forced on in the scripted tests, the oracle itself calls `R60 asked-since-it-came` stale, and the new test fails under `R30 answer-after-unlock`. The other mutants' tests do not set it.

## The excuse for an early drop goes by the range

[Another reader](#the-reviewers-own-changes-read-again) has judged this. It is stricter, and answers the finding on `lostOneOfTwo` above.

A leader now tells the simulator the descriptor and the store of each early drop (R45). A range that loses one of two voters is excused only if all of these hold:

- It has keys of the range that dropped, at a later generation. That follows splits and merges.
- The dropped store no longer votes in it, and is not lost itself, even if it is no longer a member.
- Those keys have not been seen with three voters since. The simulator looks every 20 ms, so it could miss a shorter spell.

`TestEarlyDropExcusesOnlyTheKeysThatItLeftShort` has the cases. Seeds 1 to 400, with 68 early drops and 1,619 rehearsals, all pass, and so do the simulator's tests and scripts.

## Expiry goes by marks

Their author changed these with the rule (R72). [The verdicts](#verdicts-from-expiry-to-the-first-log-files) are below.

| test | change |
| --- | --- |
| `TestNothingExpiresWhenASlowClockIsOutvoted` | Its last part tested `Outlived`, which is gone. `TestStormsWithExpiry`, the model of ages and the scenario `expiry` hold the marks to the true time. Its mutant `expiry-after-a-start` went with it. |
| `TestKeysExpireAndNeverEarly` | Keys are now due about three seconds later, so its writers wait 1 to 6 s in place of 1 to 2, and still race the deletion. Its limits are the same. |
| `TestNoKeyAgesByALeapOfTheClock`, `TestPausedSweeperDeletesNothingThatIsNoLongerDue` | They give the sweeper a saved mark in place of a stub of `Aged`. They assert the same. |
| The new scenarios `cards` and `expiry` | Each needed a quick machine. Under the race detector on crowded cores, `cards` failed because no capture came within a hold's 0.3 s, and its one payroll took about 100 s in short attempts. A hold now lasts up to eight commits, an attempt's time grows with its size, and the run goes on until it has had each outcome. The small `expiry` makes up to twelve rounds of restarts, until a key has expired, in place of three. They check the same. |

## Encryption

No limit, timing, workload or seed was changed.

| test | change |
| --- | --- |
| the scenarios `upgrade` and `upgrade-calm` | At each of their four looks at the new guards, an encrypted backup must also be refused, and write no file. |
| `TestArchiveGoesToS3AndComesBackAsAnExport` | It denied every GET, and wanted the read-back to fail. An archival now lists the place first, to see whether it is encrypted, and so fails sooner. The test keeps that case, and adds one in which only reads of files are denied, with the old demands. |
| `TestALaterFormatIsNamedAndIsNoDamage` | Format 2 is now that of encrypted files, so it tries format 3. |

A second reader found the scenarios **stricter**: their old look comes first and is unchanged. The new one is asked until it holds, but a backup that had gone through would leave files, and so fail it for good. It asks whichever node answers, and so may miss one of either release.
The two tests are **as strict**. The archive's keeps both of its demands in each case, and the format's both of its own.

## Tickets

[The verdicts](#verdicts-from-expiry-to-the-first-log-files) are below. [Adds are now dated in order](../decisions/tickets.md), so both loosenings of the oracle for add locks are undone. No limit or seed changed.

| test | what changed | why |
| --- | --- | --- |
| The simulator's oracle | `AddsCommute` is gone. Its three files are as they were before add locks. | It is stricter. |
| `TestOnlyAnAddGoesBeneathAnAddThatNobodyHasSeen` | It is `TestNothingGoesBeneathAnAddThatHasCommitted`. The one history that it accepted must now be noticed too. | The same. |
| `TestNoCurrentReadSeesAnAddWithoutOneThatCommittedBeforeIt` | It is `TestAddFollowsOneThatHasCommitted`, with the same steps. It required the wrong order, and now requires the right one. | The same. |
| `TestDebitThatDoesNotFitIsJudgedOnTheExactBalance` | The decline must show 40 if it precedes the smaller debit, and 10 if it follows. It was always 40. | That depended on whether a third coordinator had let go of its allowance yet, which it now has. The oracle judges both, and `R61 fits` is still caught. |
| The coordinators that die in storms | With `txn.spread-from=1` they die after up to 11 writes to their sockets, and not 9. | They make two more, for the sequencer's name and for the ticket. |
| The mutant `R60 asked-since-it-came` | It is gone, with its guard. Its test now catches `R71 tickets-rise`. | |

## With runs

[The verdicts](#verdicts-from-expiry-to-the-first-log-files) are below.

| change | why |
| --- | --- |
| `cutUnderAClear`, in `TestRecoveryNeedsNoLogOnceItHasBegunAnother`, flushes its middle keys first | An ingest now splits the table around it, so the old order left no table to cut. The test still requires the cut. |
| Each start in the simulator draws the size from which values lie apart | At version 4 no value stayed in a table. Half of the starts are as before, and no other draw has moved. |

## The standby, and half of the keepers

[The verdicts](#verdicts-from-expiry-to-the-first-log-files) are below.

| test | change | why |
| --- | --- | --- |
| The simulator's `knock` | It judges an answer only while its flag is set. | A standby's storm clears the flag when the first range is asked to open. No earlier caller ever clears it, so those are as strict as before. |
| `TestStandbysInStorms`, on the day that it was written | Its knocking puts go to keys of their own, which it deletes before it compares. | Ten or more of 60 seeds failed. In the four that were traced, the test's own put was still on its way, and rightly applied after the opening. One that is answered before then still fails the run. |
| The same | With one node, its storm ends a minute into the rounds. Any run fails if they take ten. | Seeds 28 and 29 never ended, and took 65 GB: the only node lost power again before it could serve. |
| The seeds of the backups' band | They end with a standby. | All that comes before is unchanged. |
| The seeds of the farewells' band | A stop may draw a fourth token, or sync once, so they tell other stories. | They run the real choice of keepers. |
| The farewells' model, `TestLimitsAreReal` | "That costs a mere restart its counter" now has one keeper in place of two. | With two it is no longer a limit, and `TestCleanStopKeepsItsIncarnation` requires that it holds. |
| The mutants `doubted-leader-answers-no-write` and `empty-copy-may-be-a-voter` | Each names a new test. | They survived the old ones, which stay. |

## With entries that are used again

[The verdicts](#verdicts-from-expiry-to-the-first-log-files) are below.

| test | change | why |
| --- | --- | --- |
| `TestEntriesThatWaitKeepLittleOfTheirFrames` | It collects twice before it counts. Its mutant now takes out the log's copy. | A released frame outlasts one collection in its pool. Its bound is the same. |
| `TestCollectsBeforeTheRuntimeWouldAndThenRestoresItsGoal` | It waits for a cycle that begins below the runtime's goal, and not for a forced one. | The runtime no longer counts those cycles as forced. |

## With tickets that count deadlines

[The verdicts](#verdicts-from-expiry-to-the-first-log-files) are below.

| test | change | why |
| --- | --- | --- |
| The mutant `R71 within-the-ticket` | It names the new `TestDeclinesKeepABatchWithinItsTicket`, which has the same checks. `TestBatchKeepsWithinItsTicket` stays. | The old test's batch now fits in its ticket. |

## A new store's first log files

| test | change | why |
| --- | --- | --- |
| `TestFailedWritesOfCopiesThatCannotBeReadBackCostNoStore` | It writes 2.5 MiB before it arms the first disk. Its fault, its waits and its checks are the same. | Its fault needs a frame with a copy. A new store makes its first two log files before it has version 4, so it takes two syncs for its first 2 MiB. With the race detector on crowded cores, the test's own puts did not fill them in 30 s, and the fault never struck: 5 of 10 processes failed, and then 0 of 20 runs. |

Short tests of real nodes therefore spend little time on the path with one sync. A log could rename its older spares as soon as it may copy. That was not tried.

## Verdicts, from expiry to the first log files

A second reader, which wrote none of these changes, read every change since 9140bf3d to an existing test, oracle, model or mutant. It found no hidden failure. Five had become weaker:

| test | what was lost | now |
| --- | --- | --- |
| `TestDiskSpaceReturnsOnAnIdleEngine` | Its slack went from 4 to 8 KiB in all three cases, and that was not listed. | Two have 4 KiB again. **"deleted" is still weaker**, at 6 KiB, since it leaves 5,836 bytes. With four times the keys it leaves 3,500, so what is left does not grow with the data. |
| `TestImportKeepsItsValuesApartWithinItsRoom` | Its small values went from 164 to 512 bytes, so those that now stay in tables were not held to the room. That was not listed. | It has both sizes. |
| `TestKeysExpireAndNeverEarly` | The same writes were spread over five times as long, so fewer met a deletion. | It has five times the writers, and passed 20 runs on crowded cores. |
| The standby's storm | It deleted its own puts unseen. One that had applied while the cluster was closed, with its answer refused or lost, went unnoticed. | Each must have been created after the first request to open. Answers during the opening itself are still not judged. |
| `TestNothingExpiresWhenASlowClockIsOutvoted` | Its last part also required that an hour's life ends within minutes of the hour, beside an outvoted clock. | **Still weaker.** The storms hold the marks to "never early", but set no limit on lateness beside a wrong clock. `TestOneWrongClockDelaysNoExpiry` has since given that back. |

The others:

| test | verdict |
| --- | --- |
| The oracle, `TestNothingGoesBeneathAnAddThatHasCommitted`, `TestAddFollowsOneThatHasCommitted` | Stricter. |
| The client's fake node | Stricter. It leaves out a get's key, as a node does. |
| The sweeper's two tests | As strict. `R72 expiry-by-a-leap` is caught. |
| `knock` | As strict for restores, whose flag is never cleared. |
| The standby's storm on one node | It ends its faults after a minute, as its commands' loop does. The final comparison is the same. |
| The backups' band | Stricter. The standby comes after all the old draws. |
| The farewells' band | As strict. Its stories changed with the protocol, and its checks did not. |
| The farewells' model | Stricter. The limit that went is now a required property, and each of the three new rules must be caught. |
| `TestDebitThatDoesNotFitIsJudgedOnTheExactBalance` | As strict about what is promised. It allows either order of two concurrent debits, and one balance for each. `R61 fits` is caught. |
| The dying coordinators' 11 writes | As strict. The old points of death remain, with two more. |
| `cutUnderAClear` | As strict. It still requires the cut. |
| `TestInstallFreesTheValuesThatItReplaces` | As strict. Its values went from 500 to 520 bytes, since below 512 a run has no value file to free. |
| The size from which the simulator's values lie apart | It covers more layouts, and the old one in half of the starts. |
| `TestEntriesThatWaitKeepLittleOfTheirFrames` | As strict. Its mutant is caught, with 200 frames kept. |
| `TestCollectsBeforeTheRuntimeWouldAndThenRestoresItsGoal` | As strict. With the pacer's collection taken out, it fails with "it never collected". |
| `TestFailedWritesOfCopiesThatCannotBeReadBackCostNoStore` | As strict. The new writes only let its fault strike. |
| The mutants | Two went with their guards, and one was renamed. Nine were run and caught, among them the three that name a new test. The other rewritten ones were only read. |

## A merge's dropped log

| test | change | why |
| --- | --- | --- |
| `TestSalvageKeepsTheWritesBehindABadPage`, "a merge" | It writes 8 MiB more before the split. Its faults and its checks are the same. | It needs the log of a range that has been merged away, which lasts only until its file is freed. A tick of upkeep soon after a restart freed it in 6 of 48 crowded runs, and in 9 of 36 at 9140bf3d. With more live entries the file stays, and 42 of 42 passed. |

In the failing runs no survivor had any entry of the right half. The salvage then could not bring the third replica through the merge, gave an older value for the key on the bad page, and marked every span as in doubt.
That is true to its promise, but less than it could do: the key's last put was in a log that it could read. `TestSalvageOwnsUpToWhatAMergedRangesFreedLogCosts` now has that case: it writes until the log is gone, and requires that only the bad page's keys are lost, each in a span that is in doubt.

## Archived places, the standby and the marks

| test | change | why |
| --- | --- | --- |
| `TestArchivedManifestIsJudgedByItsName` | Its two rows now give the cluster a record of the oldest manifest. A third has none, and must be refused. | It required a new job to accept an archived manifest that nothing vouched for, behind an archived one of its own. That is just what [a lost race](../bugs/race-vouched-for-its-rival.md) leaves. |
| The standby's storms | The reads and deletes that follow the opening now fail the run if they get an error. | An error read as an absent key, which is what the check wanted to see. |
| `TestMarksServeOnlyTheKeysThatWereRead` | Unchanged, but two of its mutants now name `TestMarksOfOneHalfServeNoOtherKeys`. | A span that has grown now has another expiry's ID, which hid them. |

## Overload within its driver's reach, and a shorter excuse

Their author changed these, and [a second reader](#the-second-reading-of-the-changes-since-ff8cb331) has judged them.

| test | change | why |
| --- | --- | --- |
| The scenario `overload` | Before it finds the peak, it adds busy loops to the nodes' core until three times what they serve is within 30,000 requests a second for each other core. The driver then keeps off that core. Its limits, timing and workload are the same, and the flood is still played once. | It had no verdict on four or eight cores. With enough cores it adds no loop. With few, the flood is as many times the peak, but smaller in itself. |
| The simulator's `lostOneOfTwo` | Stricter. A drop excuses nothing once its two survivors have been untroubled for 5 s, together with the dropped store or with all the others. | It also excused a range that had every chance to get a third voter, and had not taken it. |
| `TestAFullStopOutlastsAZoneOrAMachine` | Stricter. It plays 300 more orders in which every store is a fellow, so that two keepers are taken. | |
| `TestLostRangeHoldsUpNoBystander` | It reads the second range's voters after it has checked the cluster's health, and not before, and only while that range has no learner. Its faults, limits and demands are the same. | It failed once under the race detector. The range had moved from the third node to the fourth, and the test's usual bystander is the fourth. So it seems to have read the voters before that move ended, and asked to drain the lost range's last voter, which is rightly refused. That is inferred from the final state: 15 runs did not reproduce it. |
| The two tests of `slow-watchers-hold-the-turns` | They lose their mark, and are otherwise the same. | The bug is fixed. |

`overload` was traced with the seed 398717728, once in each form. The driver's lag must stay under 250 ms.

| cores | busy loops | the driver | offered, ops/s | lag's p99, ms | share of the peak; of its writes | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 4, beside another test | 0 | on any core | 380,000 | 2,222 | 52%; 53% | **failed** |
| 4, beside a build | 5 | on any core | 204,000 | 2,486 | 97%; 104% | **failed** |
| 4, with a profile and shorter peaks | 5 | on any core | 204,000 | 1,103 | 87%; 82% | **failed** |
| 4 | 5 | kept off | 164,000 | 557 | 108%; 115% | **failed** |
| 4 | 24, as fitted | kept off | 57,000 | 22 | 122%; 125% | passed |
| 16 quiet ones | 0, as fitted | kept off | 303,000 | 16 | 103%; 88% | passed |

By the profile, the driver spends 11 µs on each request that it offers, two fifths of that on those which it holds and then fails. So three cores can offer about 1.3 times what the nodes serve on a whole one. A fixed number of loops was tried first, and was too few.
## Tests that had stopped reaching their guards

| test | change | why |
| --- | --- | --- |
| `TestGetIsNotAnsweredAtTheGrantOfAnAddLockThatJoinedAnother` | The get is one attempt at the leader, and is not retried. Its timing and checks are the same. | It passed with its guard taken out, and now fails with the value 101. |
| `TestStoreThatWakesCallsNoTrueTimeTheFuture` | Two more cases, in which the store was delayed before its pause, and must take the old words. | The three old cases passed without the guard. They stay. |
| `TestArenaIsReleasedOnlyOnce` | It requires the invariant's own panic. | Any panic would do. |
| The mutants `R13 timeout` and `R17 sealed` | They name new directed tests. The tests that they named are unchanged. | Those no longer [caught them](../decisions/mutants.md). |

## The second reading of the changes since ff8cb331

A model that wrote none of these read the changed tests and oracles, through d6d03d6c. No mutant was removed, and no limit or seed was changed.

| test | verdict |
| --- | --- |
| `TestArchivedManifestIsJudgedByItsName` | Stricter. Both old cases remain, and the one that it wrongly accepted must be refused. |
| The standby's storms | Stricter. |
| The storms' excuse for a range that an early drop left short | Stricter: it now lapses after five calm seconds. |
| The storms with expiry | As strict. They set policies through the product's own function, and so have its IDs. |
| The farewells' model, and `TestAFullStopOutlastsAZoneOrAMachine` | Stricter. Every old scenario and seed remains. |
| The scans' `twoRanges`, now `threeRanges` | As strict. A write to an idle range must still be in the result. `TestElectionSpoilsNoAttempt` allows a visit to the unsettled range, as the design now does. |
| The two tests of slow etcd watchers | The same text, and they must now pass. |
| The engine's helper `collect` | As strict. It sweeps by the view that the product now uses. |
| `TestClientRestsFromSpreadingWhileMostKeysAreContended` | As strict, with `TestRestFromSpreadingIsShortUnlessItsCauseLasts`, which gives the rests' lengths. |
| The scenario `overload` | Its judgments are the same, and on a machine with few cores it now gives one. It slows the nodes until the driver needs under 30,000 requests a second a core, where that lagged at 55,000. Between those two, the flood is smaller than before, though still three times the peak. |
| `TestGetIsNotAnsweredAtTheGrantOfAnAddLockThatJoinedAnother`, `TestStoreThatWakesCallsNoTrueTimeTheFuture` and `TestArenaIsReleasedOnlyOnce` | Stricter. The first now hears the answer to its first attempt, the second keeps its old cases, and the third requires the right panic. |
| CI's slots | No test changed. Some storms have fewer cores under the race detector, which makes none easier. |

That reader changed two tests itself, and nobody else has checked this. `TestMarksServeOnlyTheKeysThatWereRead` and `TestMarksOfOneHalfServeNoOtherKeys` cut a policy in two by shortening half of it, which now begins anew.
They lengthen it instead, with bounds of the same width. Their mutants are still caught.

## A case of expiry that storms reached by luck

| test | change | why |
| --- | --- | --- |
| `TestStormsWithExpiry` | Its seeds, storms and oracle are the same, and it requires that some version was due. Its demand that a node go by marks from before its start has moved to `TestMarksFromBeforeABlackoutAreTrueAndServe`. | None of its eight seeds reached that case any more. |
| `TestMarksFromBeforeABlackoutAreTrueAndServe` | New. Every node is killed or loses power amid writes, and one may come back with wrong clocks. The same oracle judges it. Each of its 12 seeds must reach the case 30 times or so, once for each version of the first ten seconds. | The old demand was one case in eight seeds. Each seed now has 73 to 81. |

Only the first verdict on a version is counted. A node that starts takes the saved marks as two seconds younger, so one that stayed up is nearly always first.
The case therefore needs nearly all nodes to start again within a life of 12 s at most, and any change of timing deals the storms anew.
At 45922ab1, 3 of the 8 seeds reached it, and one of them had 127 of the 148 cases. At 551eddd0, 2 of 24 did, and neither is among the eight.
The first guess, that it went when a shortened expiry began anew, was wrong: 45922ab1 is that commit. The commit that moved the seeds was not searched for; none between the two touches the marks.
The new test catches two new mutants, `saved-ages-are-too-great` and `saved-marks-are-ignored`, and the storms still catch `mark-is-due-early`.

## Ranges that merged under the sequencer's test

| test | change | why |
| --- | --- | --- |
| `TestSpreadAddsStayInOrderAsTheirSequencerDies` | `range.merge-after` is an hour, and was the default of a minute. Its payments, kills, limits and checks are the same. | It failed once under the race detector on crowded cores, with "node 0 gets no tickets". It needs each node to lead a range, since only a leader coordinates. Its four tiny ranges rightly merge into one after a minute. |

The failure was reproduced with 14 copies under the race detector on four cores, which printed the leaders and tickets as they went.
17 runs gave every node 50 tickets within 179 payments. In 3, the ranges merged first: from then on the one leader got a ticket for each payment, and another node stayed at 43 to 48.
The first guesses were wrong. Neither the new choice of sequencer nor the queue on a credited key kept tickets from a node that led.
A slow run used to kill nodes with only one coordinator left. Now all three can coordinate throughout, as in a quick run. A slow run no longer meets a merge by chance.
The changed test passed 26 of 26 runs, with 17 processes on four cores. The 14 under the race detector took 86 to 117 s.

## The last reading for release 0.4

A model that wrote none of these read them, through 1ca35a1f. It ran the 21 mutants that name them or were changed with them, and all were caught. The last five tests and the mutant `size records` had not been listed.

| test | verdict |
| --- | --- |
| `TestMarksServeOnlyTheKeysThatWereRead`, `TestMarksOfOneHalfServeNoOtherKeys` | As strict. Both halves still keep one ID, the bounds are as wide, and their three mutants are caught. |
| `TestLostRangeHoldsUpNoBystander` | As strict. It waits for one more condition before its fault, and all after that is the same. It passed 3 runs. The cause of its failure is still only inferred, and a move could yet begin and end between the reading and the cut. |
| `TestAFullStopOutlastsAZoneOrAMachine` | Stricter. The first 300 orders are the same. |
| The tests of `joined-add-lock`, `late-words` and `released-once` | Stricter. The first no longer plays a caller's retry, which had hidden the wrong answer. |
| The mutants `R13 timeout` and `R17 sealed` | As strict. The first lost a comparison with -1, which no deadline ever is. Each new test fails for the guard's own reason. |
| The engine's helper `collect` | As strict. A replica sweeps by `PinForScan` too. |
| The runner's slots | As strict. Each test still runs once, and none is repeated. The storms that went from eight cores to four have the same demands, though their nodes run fewer threads at once. |
| The runner's limit on a job | **Looser** for a job without a slot: 45 minutes, and not 15. A hang still fails it, but a simulation that became twice as slow might not. Those tests judge by simulated time, so no verdict depends on it. |
| `TestStormsWithExpiry`, with `TestMarksFromBeforeABlackoutAreTrueAndServe` | Stricter together. The seeds and the oracle are the same, and the case is required in each of 12 seeds, where it was once in eight. No test now requires it amid a storm's other faults. |
| `TestSpreadAddsStayInOrderAsTheirSequencerDies` | As strict. The setting keeps the test's premise, that each node leads a range, and changes nothing in a run of under a minute. This one was only read. |
| `TestIdleRangeAmongManyLeavesASlowStoreOnceItIsUsed` | Stricter. It uses every idle range, the last two in a calm cluster, within the same 3 s. |
| `TestPaymentThatWaitsForASlowRangeKeepsNoFeeFromOthers` | Its load changed, from a closed loop to 12 payments, of which three quarters must still be answered. It had missed its mutant, and now catches it, so it is stricter where it matters. |
| `TestCrowdOfCreditsTakesTurnsWithOneWhoNeedsTheTotal` | Stricter. Debits come every millisecond, answered or not, and the limits are the same. That showed a fault, which was fixed. |
| `TestOneThatWaitsToAddKeepsOutOnlyThoseWhoCouldNotShare` | Stricter, by two cases. |
| `TestKeyThatIsContendedAgainIsKeptTogetherForLonger` | As strict, for a rule that was changed on purpose. `TestFewTransactionsTryAKeyThatWasContendedTwice` has the rest. |
| The mutant `size records` | It now takes out both guards, and each has a mutant of its own. |

## The first fixes after release 0.4

Models that wrote none of these read the diffs from a7c05e38. They ran few of the tests.

| test | verdict |
| --- | --- |
| `TestPowerCutDuringAnUpgradeIsHarmless` | **Weaker, and mended.** The archive of 0.4 took turns with the older ones, where it should have been added. |
| `TestFailedWriteThatSpoilsAFrameAndItsCopyCostsNoStore`, now `TestOnlyAnExactCountProvesThatACopyFailed` | **Weaker, and mended.** It no longer opened the log with the count. |
| `testSalvaged` | **Weaker, and mended.** It took either of two numbers of doubtful spans, where each archive has one. |
| `TestCrashAtEveryFileOperationWithCopies` | **Weaker, and mended.** Nothing crashed the opening of a log of 0.4 at every file operation. |
| The scenario `upgrade` | **Weaker, and mended.** Its refusals went with version 3, and it required none for version 5. |
| `TestChangeThatFindsNoRoomIsRefused` | As strict at version 5. The refusal at version 4 was lost, and is back in `TestEntryThatFindsNoRoomWaitsAndIsReported`. |
| Nine tests of the log's copies | As strict. They read images that 0.4 wrote, with the same assertions. |
| Seven tests and six mutants of the writer of copies, and the gates of version 4 | Gone with their code. |
| `TestStoreThatWakesCallsNoTrueTimeTheFuture` | As strict, with `TestLinkThatStaysSlowLeavesAStoreSure`. |
| `TestValueFileThatIsLostOrSwappedIsFoundAtTheStart`, `TestClusterOfAnOlderRelease` | Stricter. |
| `TestWordOfTheTimeEndsTheConnectionsOfAnExpiredCertificate` | Stricter. It used to require that a connection be kept past its expiry. |
| The tests of the undo, of cursors and of the packages' retries | Four are stricter, and three as strict. |
| The tests of transactions, the client's window and the simulator's patience | As strict or stricter, but for the next row. |
| `TestSpreadingBeginsUnderALastingLoadAndEndsWithIt`, and the client's two tests of rests | **Weaker, and mended.** They were replaced with their mechanism, and no longer had a stall, one node, slow rounds or a contended load. `TestNothingSpreadsForAStallNorAmongOneNode`, the long links of `TestNoMoreCoordinatorsAreTriedForABacklogOrASlowRange` and `TestLoadThatGainsNothingBySpreadingMostlyHasOneCoordinator` have those. |

### A second reading, of all the diffs

The second reader wrote the mends, and they landed in f7d40d6f. With them, each of the five is as strict as it was.

| test | verdict | why |
| --- | --- | --- |
| node `TestSalvageOwnsUpToWhatAMergedRangesFreedLogCosts` | weaker | A large value must now survive, which is stricter. But a small one is still lost, and only an expected failure runs that case. So nothing required the loss to be near the bad page, or in a doubtful span. The mend runs the small value. A lost key must be in a doubtful span, and among the small keys around it. It passed 2 runs of 2. |
| baselines `TestOldFollowingBackupGoesOn` | weaker | It required an old release's job to go on with no command. Now it requires a pause, since unpacked folders are copies. Only a table of `onCopies` had the upgrade in place. A node that calls every folder a copy passed it and the three other tests of paused jobs. The mend is `TestFollowingBackupGoesOnThroughAnUpgradeInPlace`. It passes, and fails with that mutant. |
| chaos `upgrade` and `upgrade-calm` | weaker | A new feature had to be refused at four points, and both releases ran at two of them. Now it was only once all nodes were new. The mend tries the reviving put at the other three points too. 0.4 calls it invalid, and 0.5 refuses it. `upgrade` passed one run with it. |
| Python's and TypeScript's retries, the row `UNAVAILABLE`, `INVALID` | slightly weaker | The row made its own failures, and no longer decoded a node's answer. A package that took a node's `UNAVAILABLE` for a doubt would have passed. The mend makes them with `Failure.of`. Both pass. |
| kv/store `TestFailedWriteThatSpoilsAFrameAndItsCopyCostsNoStore` | slightly weaker | Its successor asks the log's `Open` and `Prove`. Nothing required the store to pass its sync count on to them, which a folder of 0.4 still needs. The mend is `TestFailedWriteThatSpoiledAFrameAndItsCopyCostsNoStore`, on a saved folder. It passed 10 runs of 10, and fails if the store drops the count. |

| test | verdict | why |
| --- | --- | --- |
| `TestRestoreAsksAboutARivalThatCannotBeRead` | stricter | The rival's receipt is hidden with its manifest. Every assertion stays, and the receipt alone must refuse too. |
| `TestBackupGoesOnBesideALostRange` | stricter | It has the same faults, one more key, and two more assertions. |
| `TestBackupUndoesAMistake`, and two tests of encryption | as strict | The counts are the same. The output has a time now, which is compared where the test knows it. |
| the helper `followingJob` | as strict | It gives zero until the job is listed. No caller's condition holds for zero. |
| backupapi `takeover_test.go` | as strict | Only its stubs changed. |
| the simulator's `standByInStorm`, `TestStandbysInStorms` | stricter | Reads during an opening must equal the opened state. A difference fails the run, unless the story has rewritten the source. No limit or seed changed, but the new reads draw random numbers. |
| the simulator's `madeUpBackup` | as strict | It has the same data, written by the real copier. |
| mutants `full-backup-within-lost-changes`, `archiving-settles-a-race`, `copy-of-a-cluster-backs-up` | as strict | They break the same rules in the new code. They were not run here. |
| mutant `changes-hide-their-full-backups-rival` | gone with its code | `TestChangesAreRefusedIfTheirFullBackupHasARival` stays as it was. |
| chaos `refusesToEncrypt` | gone with its code | No cluster that runs this build is too old to encrypt. |
| the oracle's `lostOneOfTwo` | as strict | The function has not changed, and the salvage must still lose nothing. Its stranded range is now counted as an expected failure, and fails the run if known bugs are to fail. By default it excuses what it did. |
| `TestSalvageKeepsTheWritesBehindABadPage`, with no other replica | stricter | It allowed the loss of seven keys. Now it allows none, and damage must be met. |

The other tests that it read were as strict or stricter, or went with their code.

### A false alarm of the oracle

The oracle [took a span delete that found nothing for a change](../bugs/oracle-scan-beside-an-idle-span-delete.md). Two fixes were written at once, and the second reader compared them.
2096c86f was **weaker** than it had to be, since it excused a key that a write in doubt may have made live. It was taken out. 77922b83 excuses only an order that no value can show, and stays.

### Three tests that failed in CI

A model that had not changed them read these.

| test | verdict |
| --- | --- |
| The scenario `second-failure` | As strict, wherever it could be met. It [asked for a refill in 30 s that took 48](../bugs/raised-snapshot-rate-waits.md#the-scenario-was-wrong-too) at its own rate. It now raises the rate after 15 s, only if the node is a learner, and keeps its limit. |
| `TestDataCommands/the_past` | As strict. A read of a day ago must still be refused. Until a new node has polled the pins, it may give the true answer, and no other. |
| `TestNodeServesNoDataUntilItHasHeardTheTime` | Stricter. Its set-up waits for the follower to have the write, and now checks that the read finds it. |

`TestSilentClientWithACallOpenIsDroppedSooner` failed once in a later run. The reader notes that a client was heard only after it has started the call, which can fall amid the test's three keepalives.
The test now allows for one such note, and requires the drop at the second silence in a row, by the connection's own count.
A second reader found it **as strict**. A drop at a later silence leaves a higher count, and six keepalives are far fewer than the 30 of an idle client. With the drop moved to the third silence, or with open calls ignored, it failed 500 runs of 500, and unchanged it passed 5,000.
It would no longer notice a keepalive that counts nothing, up to three times. The code has no such path but the reader's note, which is the race. Neither version checks that the ping comes first, which `TestSilentClientIsDropped` does for an idle client.

The readers also judged these scripts. `damageFiles` in `scenario_disk.go` is as strict, since byte 5000 is in a frame again. `dying.go` and `run.go` are stricter, since the oldest build and mixed clusters now spread too. No verdict names the two changed lines of `scenario.go`.

### Compressed entries

The simulator's `watch.stored` and `audit.answered` look for a write's nonce, or a step's lists, among the bytes that are durable. An entry with steps [may now be compressed](../decisions/compressed-steps.md).
Both now also look in what such an entry expands to, if it lies whole in those bytes. They use the library and not the store's decoder. No limit, workload or seed changed.
A second reader found both **as strict**: nothing counts that is not on the disk, and a step must still be there whole.

## The fixes at the limits

A second reader read every change to an existing test since bc4504f6, and wrote the mends in Go. Each of those passed one run.

| test | verdict | why |
| --- | --- | --- |
| Python's test of a child whose parent has used a client | weaker, and mended | It kept its client open, which avoided [the abort that the first fix brought](../bugs/fork-hung-a-python-parent.md). 5b168905 fixes that too, and the test is as it was. The reader did not run it. |
| `TestAdviceToAddExceptsAKeyThatWasPutBack` | weaker, and mended | It was deleted, though the warning is still all that guards an older balance that was put back. It is back, with the new words. |
| `TestNeighborsKeepTheirAges` | weaker, and mended | It allows 20 s, where the expected failure that it replaced allowed 15. That one is now a plain test beside it, unchanged. |
| backup's tests of timelines and deleted keys | weaker, and mended | Three images in four had become sorted ones, and new draws had changed each seed's story. Every image is now checked as before, and again with sorted copies, which have their own random numbers. |
| feed `TestEveryChangeComesOnceAndInOrderInAnyRoom` | slightly weaker, and mended | Its first 300 seeds drew two more numbers, for a disk that they do not use. They no longer do. |
| the simulator's scans with a limit | slightly weaker, and mended | Half had become streams, which left half as many that can start over. All run as before, and a stream follows half of them. Only `TestRandomStorms` was run with that. |
| `TestGatheringFreesDeadValuesAndChangesNothing` | looser, by design | It takes two calls for the same bound, since a busy store [moves one piece at a time](../decisions/gentle-upkeep.md). Another test requires each call to free some. |
| `TestWideScanLogsNothingInIdleRanges` | stricter | It has the same bound, and checks the items. The expected failure also passes as it was, in one run. |
| `TestRestoreInPartsReadsEachChangeAboutOnce` | stricter | It allows 1.25 readings for two scans of each part. It calls `WillScan` itself, so it would not notice a node that did not. |
| the salvage behind a freed merge | stricter | No key may be lost, and the span must still be in doubt. |
| the other expected failures that became plain tests | as strict or stricter | Those of the undo, cursors, overdue garbage, a large span's expiry, newer changes and reverse scans keep their stories and limits. The old story of `race-before-receipts` is a plain test too. |
| expiry's four tests that now call one pass | as strict | They have the same assertions. The paused sweeper also runs at both versions. |
| the scripts `split_right_half_has_a_past` and `bug_range_id_given_twice` | as strict | The late message is now a vote, and the script still fails with the mutant `tombstone`. The other has a new random ID. |
| the simulator's settled reads | as strict | They go to the leader, as the Go client's do. Other reads of the past go where they did. |
| `TestRestoreDropsEarlierCursors`, chaos `tryToRevive`, and the test of leftover staged files | stricter | Each keeps its checks, and adds one. |
| the changed mutants | as strict | They break the same rules in the new code. Two pairs of R72 are one each, since one function now serves both. They were not run here. |
| `TestChangesInManyPeersShareTheirVisits`, `TestLeaderThatWakesDoesNotCallItsRangeUnavailable` | stricter | Both are new, and were rewritten because they missed their mutants. Their author ran those. |

The rest changed only their set-up or a signature.

The code fixes the case of each known issue that was struck out. By their own journal entries, some are fixed only in part.
Narrow, recent and zoned scans [still log](../bugs/wide-scan-logs.md), a salvage [still drops some logged writes](../bugs/salvage-dropped-logged-writes.md), and expiry can fall behind at version 4.
So can a feed with no room for its scratch file. Each of these has a row again, though no expected failure. The undo's warning names a restore before the upgrade again.
