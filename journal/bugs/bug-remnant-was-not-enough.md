# A remnant lacked records and holds, and was skipped on too little evidence

## How it showed

Each case is [F23](f23-last-copy-of-a-right-half.md)'s: C missed a split, and the right half then lost its other two disks.

- After a recovery from C's remnant, an add that the remnant had applied was repeated under its request ID, and applied again.
- A transfer that its home had committed, and of which C had the hold, was debited and never credited.
- B still answered heartbeats, though its disk had hung for good. C saved no remnant, and the recovery started the span empty.
- B was back on a disk from before the split. B and C each took the other's answers for a copy, and both cleared theirs.

## The cause

A remnant had only values, though a value is safe to use only with the records and holds that go with it.
And any answer from another voter counted as a copy.

## The fix

A remnant now has the records under its keys, and the replica's progress, holds and decisions. A range that is rebuilt from it is like one that is rebuilt from a replica with nothing left to apply.
But it confirms no repeat of an earlier transaction, since a remnant may have lain on its disk through another recovery.

A voter whose disk has stalled counts for nothing. Any other counts only if it leads the newer range, or is in the incarnation that the old replica has on record.

## Tests

`TestRequestThatARemnantHasAppliedIsNotAppliedAgain`, `TestTransferThatARemnantHoldsIsCompleted`, `TestVoterWhoseDiskHasHungDoesNotStandInForARemnant` and `TestRestoredVoterDoesNotStandInForARemnant` fail without the fix.
`TestTransactionThatARemnantOnlyHeldIsNotConfirmed` shows that a repeat is not confirmed if the remnant's hold had to be dropped.

## Changed tests

`TestDamagedRemnantIsRefused` also stores a record and a state, requires them back, and damages the record too. The time that it required is now part of that state.

## What it cost, and what is left

The file has a line for each record, and the state in its last line. Remnants are saved in two more cases, and on a nearly full disk the snapshot then waits.

A voter still counted whose replica was damaged. [It is now asked](bug-clearing-on-old-news.md). The plan of a recovery does not list a remnant's holds.

## A second reader

By reading, a remnant's old holds and decisions can do no harm: a decision is true whenever it is resolved, a hold is dropped if its home has forgotten it, and the span confirms neither without proof.
The guide to transactions said that whatever committed by the time shown is confirmed, which is not so of a remnant, and now says that. The changed test still requires that the repeat does not apply twice.

## A third reader

The first fix let two answering voters count in any incarnation, and one that the old replica never knew. Both cleared the last copy, and the recovery started the span empty:
`TestTwoRestoredVotersDoNotStandInForARemnant` and `TestRestoredNewcomerDoesNotStandInForARemnant` fail on it. Such a voter now counts only if this store's new replica follows it as its leader,
which shows that it has the range. So a remnant is saved in one more case: if no voter is as it was, and no leader is heard within a second. `TestNoRemnantIsKeptOfARangeThatHasALeader` holds the other side.

Scripts also tried to clear the last copy with only one disk lost, by having the answering voter miss the split too. That cannot be: a majority holds the split, and no store that holds it skips it (R12).

`TestDamagedRemnantIsRefused` is stricter than it was. It keeps its four kinds of damage, and the state that has replaced the time is compared in full.

## A fourth reader

Scripts let C hear from the right half's leader, killed both other voters, and restored one of them. If the left half's snapshot came within about half a second of the kill, C sometimes saved no remnant, and the span started empty.
After a second it always saved one. What C knows of its peers is always that old, so this is no worse than losing both disks just after the keys are cleared, and it was left, until [the voters came to be asked](bug-clearing-on-old-news.md).
