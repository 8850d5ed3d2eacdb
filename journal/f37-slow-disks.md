# F37: with slow disks, nobody was elected and no write was acknowledged

## How it showed

With syncs of about a second, two voters deposed each other for as long as their disks were slow. With syncs of two seconds, writes
committed and none was acknowledged. At a second and a half, merges were aborted over and over.

## The cause

Four timers were fixed, and took no notice of the disks.

- A voter began a campaign 200 ms after granting a vote, though the vote was still waiting for its disk, and each campaign threw away the
  last one's ballot. The backoff began anew whenever a peer's health changed, which a slow disk makes it do at every sync.
- A leader whose sync had taken 1.5 s gave up on each write after a second, so that another replica could answer, though no other could lead.
- Any leader gave up on a write after 5 s, though the log was getting on.
- A merge had 2 s in which to freeze its right range, which takes a commit and a sync of the engine.

## The fix

- A replica begins no campaign while a vote or a request of its own waits for the log, nor afterwards for four times as long as such steps have
  taken (`raftgroup/patience.go`). Votes still count during the next pre-vote, and asking again for pre-votes keeps those that have come.
- A leader gives up early only if it is giving way: it has no quorum, or it is sick and the others can do without it.
- The 5 s run from the last entry that was applied.
- A merge also gets four times as long as its Begin took to commit, up to 30 s.

## The tests

`TestSlowDisksElectALeader`, `TestSlowLeaderThatIsNeededAnswersAWriteItself`, `TestWriteIsNotGivenUpOnWhileTheLogGetsOn` and `TestSlowDisksFinishAMerge`
each show one timer. On real nodes there are `TestNodesWithSlowDisksServeAfterAFailover`, `TestSlowLeaderThatIsNeededAcknowledgesWrites` and
`TestThreeSlowDisksAcknowledgeWrites`. `TestOneHangDoesNotPutOffAnElection` bounds the cure: a disk that hung once is not taken for a slow one.

## What it cost, and what is left

Syncs of under 15 ms change nothing. With slower ones, an election that fails is tried again later than it was. With syncs of 2.5 s, two
voters elect a leader in 5 to 24 s.

Once a sync takes about 5 s, a write can still commit without being acknowledged: the leader's 5 s pass between two entries, and the client
gives an attempt 10 s. The caller is told that the outcome is unknown.

One seed in 400 of `TestLastingFaultsStraightAfterAStorm` ran out of time, with a node dead and every other disk taking 0.8 s over each step. Nothing
had stopped: a snapshot that its range could not commit without waited its turn for a minute, behind those of other voters, in a budget that held one at a time.

## A second reader

A snapshot without which its range cannot commit now has slots of its own, and goes before those of other voters. Its header says so, which is a change of protocol.
`TestSnapshotThatItsRangeNeedsGoesBeforeOtherVoters` and `TestSnapshotIsUrgentOnlyIfItsRangeCannotCommitWithoutIt` show that.

It does not help if every snapshot is needed, as when one node of three is dead. Two seeds in 600 still run out of time so, with disks that take 0.7 or 0.8 s over each step and a budget that is full.
Nothing has stopped in them: snapshots are installed throughout, in one of them only every 20 s or more.

The write that commits unacknowledged is still open, and `TestWriteIsAcknowledgedThoughSyncsTakeSixSeconds` is expected to fail. A more patient leader would gain little, as a client gives an attempt 10 s, and by default a call 15 s.
