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

**The fix.** A Prepare says when its caller's time will be nearly gone: at first that meant half of it, and now [seven eighths](bug-prepare-yields-too-early.md). From then on the leader takes it for the youngest (`yield`).
It still waits, and gets the key if nobody else wants it. Only the order of those that wait changes, and no answer depends on that.

A caller that cancels gives no such warning, but it does abort its attempt. So a leader also remembers the aborts that it is sent, up to 4,096 and until nothing waits, and answers a waiting Prepare
of one as barred. A coordinator that lacks a vote has sent no Commit, so it may always begin again. With that, the last row also recovers for callers that cancel.

| also considered | why not |
| --- | --- |
| Only drop the Prepares of aborted attempts. | The next oldest is also about to give up. In the first two rows it gave less than one commit a second. |
| Refuse a Prepare that is nearly out of time. | It would also fail the end of a burst, which could have finished. |

**The tests** are `TestWaitingPrepareOfAnAbortedAttemptTakesNoHold` and `TestSomeTransactionsEndInTimeThoughTheQueueOutlastsTheirCallers`. Of the latter's last 150 transactions, 55 end in time, and none does without the fix.

**The cost.** `TxnCommand` has a new field, so a Prepare takes ten bytes more, also in the log. A transaction can be overtaken near its deadline. It may by then hold other keys at its true age,
and a deadlock that it is part of lasts until that hold's patience ends.

**What is left** is the known issue `hot-keys-without-deadlines`. If callers leave with no deadline, hardly any commits for as long as the overload lasts, since nothing says which of them will stay.
A client could learn how long its callers wait, but one early cancel would then cost the others their ages. That was not built.

**A second reader** found that Prepares [yielded too early](bug-prepare-yields-too-early.md); the numbers above are from before that was mended. Reading found no wrong answer in the barring of a waiting Prepare:
a Commit needs every vote, a barred Prepare gives none, and no recovery sends a Prepare. A wrong clock is put right by a node's first answer, and a limited caller could already choose its age.
No test was changed in what it expects.
