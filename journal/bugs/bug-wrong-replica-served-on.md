# Seam had seen that replicas differed, or had not compared a copy, and went on

[What is left](#still-open) is the time until a difference is seen, and a wrong replica that refills all the others. Both are edges of the fault model.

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

The mark of an objector is not gated on cluster version 3, and need not be. Every release applies the entry by copying its parties. ef3e152a only tests opinions for equality, and a verdict is worked out by the leader alone and logged whole.
So the state is the same in a mixed cluster. A replica of ef3e152a merely serves on, as it always did. This was judged by reading both releases.

## A range served between seeing a difference and applying it

A leader can confirm reads while it commits nothing, so it answered for as long as that entry took. And two digests that differed stopped nothing until the verdict, up to 10 s later.

A replica's view now says whether it knows of any difference: in the leader's memory, in its log, or in its state. It then answers no read, and takes no write but a plain put, whose answer rests on no data.
To refuse those too was tried. It prevents no wrong answer, and four fault tests rely on them.

The cost is that a range with a wrong follower also stops until the verdict. The tests are `TestWrongLeaderAnswersNothingUntilAnObjectionCommits`, which was the expected failure, and `TestWrongLeaderAnswersNothingOnceTwoDigestsDiffer`.

## A replica forgot a difference with its term

Until the log had a difference, only the leader's controller did, and that ends with the term. If the next leader replaced the entry, or there had been none, the wrong replica served again.
A replica that had itself refused a snapshot, or contradicted a later range, went on answering reads of the past, though it may have been the wrong one.

The replica now keeps the two stores in its lineage record, which it syncs, until its applied state has a difference or a verdict. The controller has no copy of its own.

| event | what becomes of it |
| --- | --- |
| A new term, or a restart | It stays. A follower also takes it from its log at each new term, before that entry can be replaced, which takes five voters or a leader that loses its unsynced log. |
| Another replica leads | It is told again and again, and logs it. Without that the replica would be silent until the next check, an hour later on average. |
| A split or a merge | Both halves get it, and a merged range gets either half's. So do the stores whose snapshots were contradicted, which a merge had taken from the left half alone. |
| One of the two stores has left the range | Another voter stands in for it. The controller used to drop the difference, and the one that stayed may be the wrong one. |
| A snapshot | It goes with the data. To keep it would ask for a second verdict among replicas that are by then all copies, which can only end in a dispute. For the same reason a leader ignores the word of a replica that is behind, or of another generation. |
| A salvage | The span is in doubt from any time, as with a logged difference. |

The record's field and the message's are ones that release 0.3 ignores. The message also asks for a check, which such a leader does understand, so it needs no cluster version.
If that leader's check finds no difference it logs nothing, and the replica stays silent until this release leads.

A test with random crashes, partitions, splits and merges then found that a dispute could outlast its cure. Only the leader that had opened it knew that a check was due.
After an election the range stayed stopped until its next routine check, though the missing voter was back. To have each leader check once was not enough: in 1 seed of 278 that check lacked a voter too.
A disputed range whose voters are all up is now checked every 20 s on average (`TestNextLeaderEndsADisputeOnceTheThirdVoterReturns`).

The cost is one sync for each replica that learns of a difference. The tests are in `scenario/difference_test.go`, and `TestDifferenceThatOnlyAReplicaKnowsOfLeavesNoSpanSound`.
The expected failure of `wrong-replica-serves` demanded that a wrong replica be silent before anything had compared it. That is the first edge below, so the test was deleted.

## Still open

**A wrong replica serves until it learns of a difference.** That could be fixed, by having each caller compare every answer with a second replica's. It would double the cost of reads, and no etcd or HTTP client does it. It was not built.
Nor was a running hash of each range, which replicas would compare as they apply entries, and which would find some faults sooner.

**`wrong-replica-refills-others` has no fix.** A and C acknowledge an add of 1 while B is away, and C loses its disk. In one history a fault leaves A's store, with its log and checksums, as an add of 2 would have.
In another the client did add 2, and nothing went wrong. B never saw the write and C is empty, so all three stores are the same in both, and so is all that they do next.
In the second, A must refill the others and serve, or one lost disk would end a range. So it does in the first, after which the replicas agree, and no check can tell.
`TestWrongLeaderThatRefillsBothFollowersIsFoundOut` is expected to fail.

A later look at comparing every answer found that it would not close the first either. A conditional write is judged on the leader's data, so its answer would have to wait until a follower had applied it too, which adds a round trip to every payment.
The one node that then compares and sends the answer can still spoil it in its own memory. Only a caller that asks several replicas itself is safe, and that is another protocol, for Byzantine faults.
