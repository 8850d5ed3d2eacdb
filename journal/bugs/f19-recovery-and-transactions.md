# A recovery lost writes that it did not show

## How it showed

Two nodes of five died under transactions, a few seconds after a third was cut off. After `seam range recover`, 11 acknowledged writes
were gone from ranges that had kept their majority, and 2 from before the time that the command had shown. Of 19,572 transactions, 7,353
were there in part, and the command had said nothing of transactions.

## The cause

- A rebuilt home has forgotten the decisions that never reached its survivor. It answers an Inquire with "barred", and the asker drops a hold that had committed.
- The time that was shown was the survivor's closed timestamp. A held key can get a version beneath that (R28).
- The caller was answered as soon as the home had decided. Until its Resolve, a write in a healthy range thus rested on another range's majority.

## The fix

**A transaction is answered only once its writes are resolved (R30).** So a range that keeps its majority loses no acknowledged write, whatever becomes of the home.
A repeat under a request ID can find its record while other legs are still held. It cannot name the first attempt, so it sends a new step, Await, which waits for the holds
that voted before the outcome. If a range does not answer in time, the outcome is reported as unknown. Waiting for one held range would not do, since that may be lost with the home.

**The command shows the rest.** The plan now asks each store for its holds and decisions, applied or only logged, at one instant (`replica/underway.go`). From those,
`inquiry/doubt.go` finds, and the command shows before it asks:

- for each lost span, the earlier of the closed timestamp and the first undecided vote;
- each key of a living range that is held for a lost home with no decision, from the time of its vote;
- each attempt whose decision or legs may go with the lost stores, with the keys and writes that have left a trace;
- that any other transaction which touched a lost span after its time may be half applied.

The list is complete. An attempt commits only after every leg has voted, so its holds were in the logs of a majority of each range before
the home was lost, and a living range has one of those logs left. A hold that appears later belongs to an attempt that no home was left to
commit. So when a rebuilt home says "barred", either the operator has agreed to lose that hold, or the attempt is known not to have committed.

With `--json`, a run that fails halfway prints its plan too, since the next run will not show what this one has rebuilt.

## What cannot be had (X7)

**A transaction cannot always be kept whole.** Range R is on A, B and C, and C is cut off. In one history a transaction puts x in R and y in the
living range L, is resolved and closed, and A and B are lost. In the other it puts only y, or puts y and another key of R. L and C have the same disks in
all of them, so nothing can redo the right leg. Undoing y instead would lose an acknowledged write in a range that has its majority, and all that was
computed from it since. Only logging every leg in every range that a transaction touches, and keeping that for as long as any replica may lag, would tell them apart.

**A hold whose home is lost cannot be decided.** L holds a credit for a transfer whose debit is at its home R. In one history R commits it. In the
other R declines it, for want of funds. Neither entry reaches C, and the caller dies. What is left is the same, so the hold is dropped and shown.

At first a caller that was paused through a recovery, or repeated afterwards, could be told of success for a transaction that had been dropped. That was mended [in part](bug-repeat-after-a-recovery.md), and then [by proof](bug-vote-that-a-recovery-lost.md).

## Tests

The script `recover_with_transactions` forces seven cases, and five mutants show that it notices a missing part. `TestRecoveryLosesOnlyWhatItShows`
is the first report, on real processes, and now allows no loss at all in a range that was not rebuilt.

## What it cost

A transaction that writes in several ranges waits for three commits, not two, and its Resolves no longer wait to share entries. A repeat waits for one more too.
Three nodes and the driver shared four cores of a busy machine, with the disks in memory, for two runs of 6 s each:

| transfers | before | after |
| --- | --- | --- |
| p50 at 1,000 a second | 1.1 and 1.3 ms | 1.5 and 2.4 ms |
| a second, 512 at a time | 12,200 and 17,700 | 13,900 and 15,300 |

If a written range becomes unavailable after its vote, the caller now waits for it, and may get "outcome unknown" where it used to get its answer. So may a repeat.

The protocol has the step `AWAIT`. `Inspect` and `ReplicaInfo` have new fields. A store's workers pause while it lists its transactions, once for each run of the command. Even `--dry-run` now needs an
admin certificate, since the list has values. The command shows more than is lost: a follower that lags lists holds that have been resolved.

## Changed tests

The last transcript of `txn_reshaping` has two more lines, since the script's `recover` now prints the attempts in doubt. Its commands and its answers are the same.

Five scripts (`txn_waiting`, `txn_reads`, `txn_reserved_adds`, `txn_decision_outlasts_history`, `txn_reshaping`) kept a transaction's Resolves back and then waited for its answer, in 20 places,
to set up a committed transaction with holds. The answer no longer comes then, so `wait X` became `decided X`. That ends at the same event as before, when the coordinator hears the decision, and
fails unless it is a commit. That changed no transcript. The oracle already treated a transaction as known from when its home answered, so it judges the reads that follow as strictly.

The second script of `txn_waiting` gave a Resolve and then a read 5 ms in all. The simulated client sends one request in twenty to a random node, and with the new order of events that fell on this
Resolve. The trace shows the read served at 4.6 ms, ahead of the younger add, and its answer on the way. The script now waits for X's answer, which marks the Resolve, and gives the read 3 ms
from there. A read that is overtaken waits 50 ms for the add to be recovered, so it fails as before.

## A second reader of the Await, and of `txn_waiting`

An Await changes nothing and looks only at replicated holds, so it cannot make replicas differ; the arbitrary steps include it. Its legs are checked against a certificate like any others. But one that was
[born early was answered without waiting](bug-await-born-early.md), which is now mended.

`txn_waiting` had begun to fail before this change, and no replica was at fault. A trace of that commit shows the simulated client sending the Resolve to a follower, which cost 1.2 ms. The read was answered
after 5.3 ms of the 5 that it had, and without the younger add. The edit takes the Resolve's route out of the measure, and is as strict about the order: the mutant `queue` is still caught.

## A second reader of the recovery

The lists of spans, holds and attempts were read against splits, merges, logs' tails, reserved adds and a Commit that is sent again to a rebuilt home, and no loss was found that is not shown.
Transfers on real processes lost nothing that was not shown either. Their repeats were [answered wrongly](bug-repeat-after-a-recovery.md).

**X7.** The two pairs of histories hold, and prove less than "impossible". They show that no procedure can keep every transaction whole from what this protocol stores, without losing acknowledged
writes from ranges that have their majority. Another protocol could do better: a Prepare that carried every leg would let a living range redo a lost one, for as long as it kept that. It would have to keep it for as
long as any replica may lag, and a transaction could still have read a lost write. So some loss of consistency must remain, and half transactions are a choice of cost. "A request ID can apply again" and "writes that were never
acknowledged may appear" are unavoidable, short of refusing every request from before the recovery: the survivor has the same disk whether or not the lost stores committed what it lacks, or what it has only logged.
