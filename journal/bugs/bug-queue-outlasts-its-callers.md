# A queue that outlasted its callers let none of them commit

**How it showed.** Three real nodes stood behind proxies that delayed all traffic, and transactions wrote the same two keys at a steady rate. Once the queue was longer than the callers'
deadline, nothing committed. After one burst it could stay so at a rate that had been carried before. It cost time and no data.

| delay | offered each second | deadline | commits each second, before | after |
| --- | --- | --- | --- | --- |
| 20 ms | 10 | 3 s | 0 | 4.7, which is all that the keys can carry |
| 3 ms | 100 | 2 s | 0 | 26 |
| 3 ms | 15, after a burst of 300 | 0.5 s | 0, for all the 25 s that it was watched | 15 |

**The cause.** The oldest goes first (R33), and in such a queue the oldest is about to give up, or already has: its Prepare waits at the leader for up to a second more.
It got the key, and sent no Commit or no Resolve. The key then stayed held until its patience ran out, which takes several times as long as a transaction. So the queue grew at a load that it had carried.

**The first fix** had a Prepare say when its caller's time would be nearly gone, and count as the youngest from then on. The table's numbers are from that. It [overtook callers that could have finished](bug-prepare-yields-too-early.md),
and did nothing for those that cancel or die, which was the known issue `hot-keys-without-deadlines`. It is gone.

**The fix** needs no deadline (`replica/deserters.go`). Some overtaking cannot be avoided: if all callers wait equally long and the oldest always goes first, each turn goes to one that has next to no time left.
So a leader counts, for each key, the holders that had waited, had a queue behind them and nobody older, and then aborted or were recovered without a commit. At the third in a row it answers the Prepares that wait with `STAND_ASIDE`.
Those of dead callers end there. A live coordinator aborts its attempt and makes another, younger by twice as long as the third had waited. By its turn, a caller that waits no longer than that one has left.
A transaction does so once at most, so it is overtaken only by those that begin within a minute of it, and the oldest still gets through (P35). While heads of queues commit, nobody is overtaken at all.

A caller that cancels or runs out of time aborts its attempt. So a leader also remembers the aborts that it is sent, up to 4,096 and until nothing waits, and answers a waiting Prepare
of one as barred. A coordinator that lacks a vote has sent no Commit, so it may always begin again.

| also considered | why not |
| --- | --- |
| Only drop the Prepares of aborted attempts. | The next oldest is also about to give up. In the first two rows it gave less than one commit a second. |
| Refuse a Prepare that is nearly out of time. | It would also fail the end of a burst, which could have finished. |
| Have the leader alone put the waiting Prepares last. | It was built. Two ranges then disagreed on who goes first, and with three hot keys nothing committed. |
| Have those that wait pause, or refuse them. | A key would lie idle after three callers had merely died. |
| Have a client learn how long its callers wait. | A dead process learns nothing. |

These are the simulated transactions that ended in time in the last two thirds of a run, with the keys asked for about twice as often as they can be had. In each pair, callers first run out of time, and then die instead.

| link | keys | callers wait | the first fix | now |
| --- | --- | --- | --- | --- |
| 20 ms | 2 | 3 s | 67, 0 | 69, 61 |
| 40 ms | 2 | 3 s | 25, 0 | 29, 30 |
| 80 ms | 2 | 3 s | 0, 0 | 4, 2 |
| 3 ms | 2 | 2 s | 121, 0 | 160, 130 |
| 3 ms | 2 | 0.5 s | 160, 0 | 181, 93 |
| 20 ms | 3 | 3 s | 25, 0 | 36, 48 |
| 3 ms | 3 | 0.5 s | 32, 0 | 120, 75 |

On real nodes, with callers that cancel and five clusters on four cores, the three rows of the first table gave 3.7, 18 and 15 commits a second.

**The tests** are `TestSomeTransactionsEndInTimeThoughTheirCallersLeaveWithoutWarning`, `TestSomeTransactionsEndInTimeThoughTheQueueOutlastsTheirCallers` and `TestWaitingPrepareOfAnAbortedAttemptTakesNoHold`.
In the first two, about 50 of the last 150 transactions end in time, and 0 or 1 without the rule. The mutants are `stand-aside` and `stand-aside-once`.

**The cost.** `TxnCommand` has `stood_aside` in place of `yields_at`, and `TxnReply` has a new status and a field. No rule of applying has changed. Three turns are lost each time that the queue has grown too long again.
When a process dies with many calls at the head of a queue, the live callers behind them stand aside too, and some may then miss their deadlines. With 20 of 40 simulated callers killed at once, 51 calls were late, against 35 without the rule,
and none later than 3 s after. Forty callers in a closed loop on two keys, over links of 20 ms and with deadlines of 3 s, made 117 commits in time, against 152 with the first fix and 44 with neither.

**A second reader** of the barring of a waiting Prepare found no wrong answer: a Commit needs every vote, a barred Prepare gives none, and no recovery sends a Prepare. The same holds for one that is told to stand aside.

## Changed tests

- The callers of `TestSomeTransactionsEndInTimeThoughTheQueueOutlastsTheirCallers` now end their steps at their deadlines, as the Go client does. The simulator's usual caller lets an attempt go on, so it never left:
  it committed late, which no leader can tell from a commit in time. With such callers the test would now fail. Its rate, its deadline and its limit are as they were, and with the new callers it fails without the rule.
- Both tests of a full queue have five more callers, who have a minute and must be answered while the overload lasts.

## A second reader of standing aside

No answer depends on it: it is told only to a Prepare, whose attempt then lacks a vote and aborts, as if it were barred.

The changed test is sound. Its old callers announced a deadline and then committed after it, which no real caller does: the Go client is the only one, and it sends no step once its time is up.
The rate, the deadline and the limit are the same, and it now also fails on any error of the simulator's, or if a patient caller is not served. Both tests of a full queue pass on each of twelve seeds, and without the rule 0 and 1 of 150 end in time.

`TestQueueThatItsCallersOutlastFailsNone` is deterministic, but has little margin, and had as little before. Of 40 seeds, 28 had a late call with the first fix, and 22 have now, with standing aside or without it.
The late calls are 71, 76 and 70 of about 4,000, and those that were timed took 3.0 to 3.4 s where the limit is 3 s. That test demands what it did, and `TestQueueThatItsCallersOutlastFailsFewWhateverTheSeed` plays six more seeds.
