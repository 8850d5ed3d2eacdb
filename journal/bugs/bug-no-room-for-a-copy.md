# A replica with no room for its copy was stuck, and status did not say why

## How it showed

A diverged replica, or one that is behind in a dispute, keeps a copy of its data before it is refilled or removed. On a nearly full disk it cannot. Status said only that it was wrong or behind.
Making room ended that, but `seam node remove` of a diverged replica's node waited for ever.

## The fix

The replica reports that it owes a copy, and status says that its disk needs room for one. A diverged replica whose store is both full and being removed is treated like one whose store is silent: it goes once another has replaced it.
Two independent replicas have outvoted it, and an operator has asked for the node to go. A party to a dispute may be the only right replica, so it still needs its copy, or a forced removal, which deletes nothing.

## Tests

`TestReplicaWithNoRoomForACopySaysSoAndIsNoDeadEnd`, and a case of `TestJudge`.

## What it cost

`ReplicaInfo` has the new field `no_copy`, and gossip the new trouble `NO_COPY`.

## A second reader

The fix was read, and nothing was found. The replica that goes without a copy has been outvoted by two independent ones. No existing test was changed, but for a new case.
