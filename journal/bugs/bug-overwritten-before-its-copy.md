# A follower that differed was overwritten before it had kept a copy

The copy is the only way back if the two that agree are wrong after all.

## How it showed

C gave a digest that differed, and then fell too far behind for the log. Its leader sent it a snapshot while the third digest was late, or while the verdict was logged and not yet applied.
C was then named as diverged, and what it kept was a copy of the leader's data.

A random search of 250 scripts, each with one wrong value, then found worse. A wrong leader saw one follower's digest differ from its own, and sent the other a snapshot, which spoilt the check.
Later it overwrote the first too. All three then agreed on the wrong value, and nobody had a copy.

Two more faults lay beside that. A replica that had kept a copy and was then overwritten said that it had one when it went wrong again. And a new leader that needed a diverged voter for its
majority never sent it a snapshot: it asked for the copy only once it served, so the range stayed down until the third voter was back.

## The cause

Only an applied verdict held a snapshot back, and the copy was asked for only on the way to removing the replica.

## The fix

Whatever would send the snapshot asks for the copy, and any leader takes the answer. That holds for a follower that an applied or a logged verdict names, and for every follower from when two digests differ until there is a verdict, even if their check is abandoned.
A replica forgets its copy when it installs a snapshot, and a leader forgets all of them when it begins a check.

To send no snapshot at all while digests differ would have stopped a range for up to a minute when the late replica is dead.

## Tests

`TestDivergedReplicaIsOverwrittenOnlyOnceItHasKeptACopy`, `TestLeaderThatHasSeenADifferenceOverwritesNobodyWithoutACopy`, `TestReplicaThatGoesWrongAgainKeepsAnotherCopy` and `TestDivergedVoterIsCaughtUpByALeaderThatNeedsIt` each fail without the fix.

## What it cost, and what is left

Such a snapshot waits for the copy. A replica that was overwritten before its verdict keeps a second, needless one. Nothing that is stored or sent has changed.

A snapshot that set out before the difference was known is not called back. A wrong leader that overwrites both followers before any check ends [is another bug](bug-copied-before-a-check.md).

## A second reader

Scripts in the simulator added a nearly full disk, a restart, a dead node, a move and a split between the difference and its verdict. The range went on answering with replicas that were known to differ, and for ever if the third
could keep no copy. [That is fixed](bug-difference-without-a-verdict.md). A replica that can keep no copy gets no snapshot [until an operator makes room or removes its node](bug-no-room-for-a-copy.md).
No other way to stay down was found.
