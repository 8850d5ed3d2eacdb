# Seam had seen that replicas differed, or had not compared a copy, and went on

This bug is open.

What is left (`wrong-replica-refills-others`) [has no fix](#still-open).

**Who found it.** These were admitted limits, which the list of known wrong answers named. Each takes bad memory or a bug first.

## `seam check` only reported

A replica that the command had found to be wrong served for another hour on average. The command now tells the range, which compares its replicas at once and stops the wrong one, or is disputed.
That needs an admin's certificate, and the report says if the range could not be told. The tests are `TestRangeIsToldThatItsReplicasDiffer` and `TestRangeThatIsAskedForACheckFindsItsWrongReplicaAtOnce`.

Until something compares them, a wrong replica still serves. Only comparing every answer with a second replica's would end that.

## A copy was never compared

After a snapshot the leader owes the range a check, and tries until one ends. But only that leader knew, so an election put it off for an hour. Now a copy that has not been compared tells each new leader (`TestNewLeaderComparesACopyThatTheLastDidNot`).
That costs a message after an election.

On the fleet, leaders logged nine times that no replica had been compared. That was not reproduced. By the code it means that a digest took 10 s longer than the leader's own, or that a second snapshot ended the check near that limit.
The same leader then goes on checking, and a voter that it drops meanwhile compares before it clears its keys. The message now says so. To wait without a limit [stops repair](bug-copied-before-a-check.md#a-replica-that-was-dropped-unseen).

## The comparisons left out request IDs

A replica that is overwritten or dropped unheard is compared with the data that takes its place, but only its values were. A wrong leader could thus pass on the loss of a record, and a repeat then paid twice.
Both comparisons now cover the records of request IDs that neither side has forgotten (`TestComparisonCoversTheRecordsOfRequestIDs`). A page of the second costs one more pass over its keys.

If the snapshot's history does not reach back to the replica's time, only the first three keys of each run that the snapshot lacks are searched for records. To read them all [took too long](bug-slow-comparison.md) after a large delete.
Locks and batches cannot be compared across time, since they rightly come and go. A wrong one shows as the values and records that it leaves.

## Followers put off what their leader had acknowledged

An entry took no more writes once it had examined 4 MiB. So a leader that wrongly lacked a large value acknowledged puts to other keys which its followers put off, and they were lost when it was rebuilt. This was `entry-before-verdict-uneven`.

From cluster version 3, an entry applies all its writes. The leader reads what each would examine before it proposes, allows for the large values under way, and leaves out the rest until that entry has applied.

| option | why not |
| --- | --- |
| Never put a write off. | A few kilobytes of log could ask every replica for gigabytes, at each start. |
| Charge each write for the largest value. | An entry would have three adds or conditional writes at most. |

The cost is that a leader reads the key and the record of a single write twice, unless it is a plain put or delete. That was not measured. Where its data is wrong, the followers may spend longer on an entry.
`TestWrongLeaderAcknowledgesNoPutThatItsFollowersPutOff` was the expected failure.

Such a leader's answers about its wrong keys are still wrong until a check finds it: a condition that holds only on its data is acknowledged, and lost.

## A range served between an objection and the verdict

The independent test of the Raft fixes saw a wrong leader answer after a replica had refused its snapshot. Only a verdict stopped the range, and that waits for the third replica's digest.
Now a range refuses reads and writes from the entry that notes an objection (`TestWrongLeaderAnswersNothingBetweenAnObjectionAndTheVerdict`).
The cost is that it also stops for that check, of up to 10 s, when the objector is the wrong one. This was shown in the simulator only.

The leader still answers reads until that entry is applied. That is part of `wrong-replica-refills-others`, and `TestWrongLeaderAnswersNothingUntilAnObjectionCommits` is expected to fail.
It could be fixed by putting the leader's memory of the objection in the view that reads go by. That has not been tried.

## Still open

**`wrong-replica-refills-others`.** The [argument that no rule covers it](bug-copied-before-a-check.md#no-rule-covers-every-case) was read again, and holds. If the only replica that has a write computes it wrongly, its store is in the very state that another write
would have left. A checksum is taken after that, and the other copies never had the write. So whatever refuses this snapshot refuses a right one too, and no range with one current replica could be repaired. `TestWrongLeaderThatRefillsBothFollowersIsFoundOut` is expected to fail.
