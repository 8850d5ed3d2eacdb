# A paused replica could not campaign after a change of members

It cost time and no data.

## How it showed

A review suspected it from reading. A replica is paused on a damaged page, its range changes its members, and the leader stops while only the paused replica has its last entry.
Nobody was elected: the third voter's log was too short, and the paused one did not stand.

## The cause

No replica campaigns while a committed change of members is unapplied, since it could be two configurations behind. A paused replica applies nothing.

## The fix

A change needs no data, and a paused replica already worked out the state that its committed changes lead to. Raft now runs by that state (`followed` in `raftgroup/pause.go`), and does for each change that is
passed over what it does for one that is applied. To its range the replica is then an ordinary one that has applied so far, so elections need no new argument.

Whatever concerns its data still goes by the applied state:

- whether it is recorded, and by which members its reads count;
- whether it has been removed, and which descriptors may dismiss it;
- its snapshots, which it sends to no replica that the applied descriptor lacks.

It answers no survey, as before, since it has committed more than it has applied.

`TestPausedReplicaHandsItsLogOnThoughALearnerWasAdded` and `TestPausedReplicaHandsItsLogOnThoughAVoterWasReplaced` show the bug. `TestPausedReplicaIsElectedOnlyByTheLatestVoters` and
`TestPausedReplicaThatWasReplacedStandsNoMore` bound the cure.

## What it cost, and what is left

Nothing that is stored or sent has changed. If the new voter needs a snapshot and only the paused replica is left to send one, the range waits for another voter to return.

## A second reader

The first fix let a paused replica campaign past changes of learners alone. That was safe: such a change leaves the voters as they are, and each entry still carries the news that the change before it is committed.
The second reader replaced that exception with the fix above.

Storms seldom pause a replica while its voters change. So 170 were run with a temporary hook that paused half of a node's replicas every 3 s, while replicas kept moving, and a third of them with old and wiped disks too.
In 70 of them a paused replica led by voters that it had not applied. No answer was wrong, and no replicas differed.
Two stopped early on the audit of what is said before it is durable. In both, a request for votes was waiting for the log when that term's winner replaced the candidate's last entries, so it left naming entries that were gone.
The candidate had by then dropped its ballot, and cannot win that term. The audit does not allow for this, and was not changed.

Considered and not taken: the paused replica could hand its last entries to a voter without leading. That is plainly safe only while the voter's log is a prefix of its own.

## A third reader

By reading, no second leader and no lost entry follows. What a change does to the state depends on no data, so a paused replica works out the same members as the others. It passes over only what is committed and durable,
and a snapshot that it installs lies beyond that. The test that was an expected failure has the same steps and demands.

A paused leader did miss a verdict that it had passed over, and [so did any leader that had not applied one](bug-snapshot-past-a-logged-verdict.md).
