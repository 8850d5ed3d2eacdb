# A transaction that a recovery had divided was reported as done

## How it showed

Two nodes of five died under transfers, some seconds after a third was cut off. After `seam range recover`, every transfer was repeated under its request ID.
1,710 repeats got their first answer, though a part of each was lost. In the simulator, a coordinator whose Resolve was delayed through a recovery reported success
for a write that had been dropped from a living range. So did a repeat that was merely waiting for that hold, with no pause at all.

## The cause

A record of a request ID was taken as proof of all the legs, though it may be in a range that lives and they in one that was rebuilt.
And a hold that was gone was taken as resolved, though a rebuilt home has it dropped.

## The fix

A rebuilt range keeps a gap: from the end of its survivor's log until the recovery. A split copies it, and a merge joins two. It answers an Await,
or a Resolve that finds no hold, for a timestamp in the gap with `LOST`, and the caller gets "outcome unknown". Elsewhere such a Resolve answers `UNHELD`, and the coordinator then asks the home.
A repeat does not know the home, so it asks every range of the transaction.

The question must come after the wait. A home that is asked beside it may answer, and only then be lost.

## Tests

The last two scripts of `recover_with_transactions`, with three mutants, and `TestTransferThatARecoveryDividedIsNotConfirmed` on real processes.

## What it cost, and what is left

- A repeat waits for one more commit, and also needs the ranges that it only reads. So does a coordinator whose holds a leader has resolved first, at its home.
- A transaction in the gap is never confirmed to a repeat, even if it is whole, as when its range has since merged with a rebuilt one. Only the latest recovery's gap is kept.
- `Progress` has two more fields, and `TxnReply` two more statuses.
- An answer that is on its way during a recovery, or whose Resolve comes before the hold is dropped, can still be of a write that is lost. That write is in a rebuilt span, and after the time that was shown.
- A Resolve says only whether it found any hold. If two ranges merge between the dropping of one's hold and the other's, a coordinator that is still paused is misled as before.

## Two cases were left open

Rules that were stricter left whole transactions unknown for good, so `repeat-at-the-gap` and `dated-after-recovery` were left as wrong answers.
[Both are now fixed](bug-vote-that-a-recovery-lost.md), at that cost, and the gap is no longer a stretch of time.

## A second reader

**The narrowing gave up more than is said above.** [A divided transaction of any time in the gap can be confirmed, and one that no recovery touched can stay unknown](bug-one-gap-for-every-transaction.md). Both have since been fixed.

By reading, replicas cannot differ in the gap. Only a rebuild, a merge and a Resolve change it, each from replicated state. It is saved with every entry's progress, goes with a snapshot, and is in the digest.
The second Await needs no right that the transaction's Prepares did not.

**The changed tests are looser**, and follow the fix. `TestTransferThatARecoveryDividedIsNotConfirmed` no longer reports a wrong answer in the first two seconds. The expected failure `repeat-at-the-gap` shows that case,
so it is not hidden. But nothing in the system bounds it by two seconds: if a hold stalls for longer, the test fails, and rightly. The test of merged gaps now expects the earlier of two to be forgotten, which is a part of `gap-gives-way`.
