# One gap cannot say which transactions a recovery has divided

A review of [the fix for repeats after a recovery](bug-repeat-after-a-recovery.md) found them, and each showed in the simulator every time. All need a `seam range recover`.

## How they showed

**`gap-gives-way`, a wrong answer.** A repeat is told "committed", and one of its writes is lost. Unlike in `repeat-at-the-gap`, the transaction may have begun long after the survivor fell behind. There are two ways.

- Another transaction has a hold in the survivor's log, stalls, and is committed by its home later. Its Resolve moves the start of the gap up to its own timestamp, past every transaction in between.
  If it commits during the outage, nothing that was lost is left in the gap. A leader soon aborts a hold that stalls, so the home must be slow or out of reach for as long as the survivor lags.
- A second recovery of the span replaces the gap, even if it loses nothing. By reading, so does a merge with a range that was rebuilt later.

**`gap-spreads`, a refusal that never ends.** A range that kept its majority merges with a rebuilt one, and takes its gap. A repeat of a transaction that it made alone during the outage then gets "outcome unknown" for good.
By reading, a span that was rebuilt empty has a gap that begins at zero, and so does this to every earlier transaction of the neighbor that takes it in.

## The cause

A range has one stretch of time, for all its keys and all its recoveries. That one hold has outlasted a recovery shows only that its own transaction is whole.

## What was weighed

A gap that only ever grows would end the wrong answers. But whole transactions would be unknown for good, which is what the narrowing had to cure, and a second recovery would do that to all since the first.

## The fix

A range now keeps a list of gaps, each with its span, and none ever shrinks. A Resolve that applies a hold in a gap leaves a record of that timestamp under the key, and only such a record confirms a transaction there.
Beyond 16 gaps the oldest are covered by one, which refuses more repeats ([that bound has since changed](bug-gaps-covered-across-recoveries.md)). `Progress` has the list in place of two timestamps.

## The tests

`TestLateCommitConfirmsNoOtherTransactionThatARecoveryDivided`, `TestDividedTransactionIsNotConfirmedAfterASecondRecovery` and `TestTransactionThatNoRecoveryTouchedIsConfirmedAfterAMerge` fail without the fix.
As first written, the first two also read the lost key, which the simulator calls a wrong answer whatever the repeat was told. They now look into the survivor's engine.

## Changed tests

Two tests of `eval` looked at the one gap. They now ask as a repeat does, and also require that an earlier gap is kept, and that a commit confirms nothing but itself.

## A second reader

Both tests of recovery on real processes passed, and so did a replay of 60 s with eight recoveries. In `eval`, a hold that outlasted a recovery was confirmed to a repeat and to a second Resolve,
whether it was an add, a request ID, a read or a span. By reading, a Resolve in the survivor's tail ends before the gap begins, and the gaps and the records come from replicated state alone, so replicas cannot differ.

Two cases were left, and [have since been fixed](bug-vote-that-a-recovery-lost.md). Neither was shown on a cluster.

- **`proof-is-shared`, a wrong answer.** The record names a key and a timestamp, and no transaction, since a repeat does not know the first attempt. Two adds to one key, from two homes, may have one timestamp.
  If only one's hold outlasted the recovery, both are confirmed. The one gap did that too.
- **`proof-is-split-off`, a refusal, which is new.** A span's record is under its first key. After a split within the span, the right half has none, and answers "outcome unknown" for good.

**The changed tests are sound.** Those of `eval` ask for more than they did. The two scenarios now fail on any confirmation, and also if the write was not lost, so they are stricter.
