# A repair could leave a disputed range stuck

## How it showed

A disputed range kept a learner for good, in one of twenty storms that plant differences ([the review](../reviews/review-of-raft.md)). It then refused reads even after the wrong values had been overwritten and had left the history.
Reading on from there found a second way. A disputed range that had outgrown `snapshot.max-staged-bytes` was not repaired when a node died, and logged 500 useless splits a second. No answer was wrong.

## The causes

- A disputed range takes only the steps of a repair. If the node returned once its learner had been added, neither promoting nor dropping that was a repair. And no check begins while a range has a learner.
- A range that is too large for a snapshot splits before it adds a learner. That rule knew of every bar to a split but a dispute and a joint configuration. It also came before the dismissal of parties, so removing a node did not end the dispute.

## The fix

Placement is told of the dispute. It drops a learner that no repair needs, and adds none for the sake of zones. Such a learner is no party, and the three voters stay, so no opinion is lost.
A range splits first only if it can split.

## The tests

`TestDisputeEndsThoughARepairWasBegunInVain` and `TestDisputedRangeIsRepairedThoughItHasOutgrownItsSnapshots` fail without the fix.

## What it cost

A disputed range is not spread over more zones, and its leader is not moved for balance, until the dispute ends. Nothing that is stored or sent has changed.

## A second reader

The fix was read, and seven ways to end a dispute were played on a range with a learner. Each ended it or waited as the guide says, but for [one that belongs to another fix](bug-earlier-removal-outlasted-its-node.md). No existing test was changed.
