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

## What it cost

Syncs of under 15 ms change nothing. With slower ones, an election that fails is tried again later than it was. With syncs of 2.5 s, two
voters elect a leader in 5 to 11 s.

## What that left

[Three equally slow disks](bug-equally-slow-disks.md) still kept their leadership moving, and [a transaction's repeats](bug-repeats-began-anew.md) could go unanswered.

**Syncs of over 5 s.** A write committed and was not acknowledged: the leader's 5 s passed between two entries, and the client gave an attempt 10 s.
A leader now waits for three syncs of its range's slowest disk, if that is longer. A sync that has not ended counts for at most 3 s, so a majority that hangs still lets go of its callers, after 9 s
where it took 5. The client gives each attempt of a call twice as long as the last one that went unanswered. A caller must still allow the time, as a call has 15 s by default, and
the first attempts fail until two syncs have shown the disk to be slow and not hung. `TestWriteIsAcknowledgedThoughSyncsTakeSixSeconds`, `TestWritesAreAcknowledgedHoweverSlowTheDisks` and
`TestEachUnansweredAttemptGivesTheNextOneLonger` show this, and `TestWriteIsGivenUpOnWhileTheMajorityHangs` bounds it.

**Storms that ended in slow disks.** About one seed in 300 of `TestLastingFaultsStraightAfterAStorm` ran out of time, with a node dead and every other disk taking 0.8 s over each step. Nothing had stopped. There were three causes.

- A snapshot that its range could not commit without waited behind those of other voters. It now has slots of its own, and goes first. Its header says so, which is a change of protocol.
  `TestSnapshotThatItsRangeNeedsGoesBeforeOtherVoters` and `TestSnapshotIsUrgentOnlyIfItsRangeCannotCommitWithoutIt` show that.
- Where every snapshot was needed, each came in chunks of a sixteenth of the budget, and each chunk waited for both disks in turn (seed 66). A needed one now comes in chunks as large as the budget.
  That changes nothing with a budget of 8 MiB or more. `TestNeededSnapshotTakesFewStepsOfASlowDisk` shows it.
- One transfer of leadership after another timed out, and each then deposed the leader (seed 366). That is the third cause of [the moving leadership](bug-equally-slow-disks.md).

After these fixes 1,200 seeds passed, and then 599 of 600 on later code. Seed 511 has no slow disk. A disk error from its storm ended in a power cut of one node just after all were ready and another had been killed,
and a range then rightly waits for the dead node (R19). So the test let a fault outlast its storm.

## Changed tests

A second reader agreed about seed 511: the node's store had already failed when the test took it for ready, and a real node in that state says that it is not. The ending "ready" of `TestLastingFaultsStraightAfterAStorm` now also waits
while any store has failed. Its faults, limits and demands are as they were, and a seed in which no store has failed at that moment runs as before.

## A second reader

The longer attempts do not slow a failover. A dead or paused node is noticed by its unanswered pings, whatever time its calls have left, and only an attempt that has already waited 10 s on a node that answers pings earns a longer one.
