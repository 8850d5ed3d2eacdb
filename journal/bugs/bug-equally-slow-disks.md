# With three equally slow disks, leadership kept moving

This is a part of [F37](f37-slow-disks.md) that its first fix did not close. It cost time and no data.

## How it showed

`TestThreeSlowDisksAcknowledgeWrites` failed in CI on a quiet machine: one range of eight acknowledged only two writes in 45 s. Of 40 runs side by side, 5 failed, and the others took from 10 to 34 s.

## The cause

Leadership moved on no evidence that it would do better elsewhere, and each move took several syncs.

- A store is sick once a sync has taken 1.5 s, and well again as soon as that sync ends. With syncs of 2 s each store changed between the two, out of step with the others. A leader was deposed, and gave up its writes, whenever it was sick while the other two happened to be well.
- Leaders were still moved for balance.
- A transfer had 400 ms. The leader then took writes again, so its successor's request for votes, when it left the disk, was for too short a log. It deposed the leader and elected nobody.
- A voter that had granted a pre-vote began its own campaign at once, unless it had already timed two steps. Two slow voters thus split their first vote two times in five.

## The fix

Each batch says how long its sender has been waiting for its disk, and how long its last three syncs took (`peers/disk.go`). One long sync alone counts for at most 3 s, since a disk that hung once is not slow.

- A sick leader is deposed, and gives up its writes early, only if a majority has disks that are three times quicker than its own. A stall that goes on comes to exceed any slow disk, so a hung leader is still replaced.
- No leader is moved by choice to a store whose syncs take 200 ms, unless that is three times quicker than the leader's.
- A transfer gets six more syncs, of the quicker of its two disks.
- Another member's slow disk bears out a voter's first slow step.

Keeping a store sick between its syncs was the other way. It was not taken: three such stores would all be unusable to each other, and none could replace a leader that had hung.

## The tests

`TestEquallySlowDisksKeepTheirLeader`, `TestLeadersAreNotBalancedAmongSlowDisks`, `TestTransferAmongSlowDisksOutlastsItsSyncs` and `TestTwoSlowVotersDoNotSplitTheirVote` each show one cause in the simulator.
`TestHungLeaderIsReplacedBySlowDisks` bounds the cure. `TestThreeSlowDisksAcknowledgeWrites` is unchanged, and an ordinary test again.

## What it cost

Batches have two more fields, which is a change of protocol. A hung leader is replaced after 1.5 s as before if the other disks sync in under 500 ms, and otherwise after three of their syncs.
For a few syncs after a follower's own disk has hung, that can be 9 s. A transfer that fails between two slow disks pauses writes for longer. Leaders are not balanced while all disks are slow.

## A second reader

In the scenario `disk-hung` a frozen node's 29 ranges had new leaders after 1.0 s, and no write failed. In the simulator a leader whose log or whole disk hung, or whose syncs took 2 s, was replaced after 1.6 s.
That took 8.3 s beside a follower with syncs of 1 s, one split vote included, and 9.3 s in an idle range straight after a follower's own hang of up to two minutes. These agree with the cost above.
The tests and mutants that were touched only follow new names.
