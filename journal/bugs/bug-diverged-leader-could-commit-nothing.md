# A diverged leader that could commit nothing never handed over

## How it showed

In storms that plant a difference in one replica ([the review](../reviews/review-of-raft.md)), a range stayed down with all three nodes up. Its leader was named as diverged, and a voter needed a snapshot.
Nothing could commit without that voter: in one run the range was joint, and in the test the third has rebooted. No answer was wrong.

## The cause

A diverged leader sends no snapshot, and relies on its controller to hand over. The controller does nothing until the leader has committed an entry of its term. The leader heard from every voter, so it did not step down either.

## The fix

A leader whose range cannot commit without a snapshot, which a verdict forbids it to send, asks a voter to take over that has the whole log and may send it. That holds in a dispute too.
It goes on taking entries meanwhile, so there is no transfer to cancel. A successor is asked only if it may send the snapshot, so it does not hand back.

## The test

`TestDivergedLeaderThatCanCommitNothingHandsOver` fails without the fix.

## What it cost

One election. Nothing that is stored or sent has changed. If no voter may send the snapshot, the range still waits for an operator, as R22 demands.

## A second reader

The fix was read, and nothing was found. The leader asks for an election while it still takes entries and serves. That is safe, since no read rests on a lease. No existing test was changed, but for an optional argument of a helper.
