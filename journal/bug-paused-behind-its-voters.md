# A paused replica could not campaign after a change of members

This is open in part. It costs time and no data.

## How it showed

A review suspected it from reading. A replica is paused on a damaged page, its range changes its members, and the leader stops while only the paused replica has its last entry.
Nobody was elected: the third voter's log was too short, and the paused one did not stand.

## The cause

No replica campaigns while a committed change of members is unapplied, since it could be two configurations behind. A paused replica applies nothing.

## What was fixed

Adding or removing a learner leaves the voters as they are, so a paused replica no longer waits for those. `TestPausedReplicaHandsItsLogOnThoughALearnerWasAdded` shows it.

## What is left

After a change of voters it still cannot stand, and the range waits for its old leader. That takes faults on two of three voters, while the damaged store is still needed.
`TestPausedReplicaHandsItsLogOnThoughAVoterWasReplaced` is expected to fail.

The replica would have to count votes by the members and incarnations that it has passed over. Those also decide whether it counts as recorded, and whether it has been removed and may be deleted,
though its data is at an older index. That was not tried, since a mistake there could cost data where this costs time.
