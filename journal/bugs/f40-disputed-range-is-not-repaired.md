# F40: a disputed range was never repaired, and stopped for good after two restarts

## How it showed

Five minutes after a node died, with `node.dead-after=5s`, a disputed range had no new replica (X9). And a follower that fell behind in such a range never caught up, so the next restart of another node took its majority.

## The cause

Any replica might be the only right one, so a disputed range sent no snapshot and made no move at all.

## The fix

The log now says which replicas agree with which ([F8](f08-right-replica-overwritten.md)). A snapshot may go to a new replica, or to one that agrees with its sender. A repair may replace a party once
the log records that it has kept a copy, and that party's opinion goes on standing, so the copies that are left cannot end the dispute by agreeing with each other.

## The tests

`TestDisputedRangeIsRepairedWhenANodeDies`, `TestDisputedRangeOutlastsTwoRestartsInTurn` and `TestOpinionOutlastsItsReplica`.

## What is left

A party that disagrees with the leader, and falls behind the log, stays behind: a snapshot would silence it. The range is unavailable anyway until the dispute is settled.

## A second reader

Repair gave a dispute a new way to end without an operator: see [that bug](bug-set-aside-ends-a-dispute.md), which is fixed.
