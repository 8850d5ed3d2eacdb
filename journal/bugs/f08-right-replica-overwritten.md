# F8: after one replica went wrong, the only right one was overwritten

## How it showed

There were two ways. In a disputed range, one member's disk was replaced; the wrong leader then sent the only right replica a snapshot, and no copy was kept.
And a replica with a wrong record of a request ID passed it to a second in a snapshot. A repeat then applied twice on those two, which outvoted the right one.

## The cause

A dispute was one bit, and closed as soon as any member's store was gone, whoever that was. A digest covered only the live keys at a timestamp, so three replicas
with different records "agreed", and from then on the copy counted as an independent opinion.

## The fix

A check is now an entry in the log. Each replica pins its state there, and hashes all that is replicated: every value that a read can still see with the time at which it ends,
every record that has not expired, the holds, the decisions, the thresholds and the range's own state. What differs between sound replicas is left out: garbage, and whether a span was deleted key by key.

A dispute names its parties in the log, each with its opinion. Removing a store strikes out that party alone, and the dispute ends only if no opinion then stands against the members'.
A party is overwritten only by one that agrees with it. Each writes a copy of its data as the dispute begins.

A disputed range used to go on answering from replicas that were known to differ (X8). It now refuses all that would tell what it holds, and status calls it unavailable.
It takes plain puts and deletes, by which a wrong value can be put right.

## The tests

`TestReplacedDiskLeavesADisputeItsRightReplica`, `TestCopyOfAWrongRecordOutvotesNobody`, `TestOpinionOutlastsItsReplica`, `TestDisputeEndsOnceTheWrongValueIsOverwrittenAndForgotten`
and `TestDigestCoversAllThatCanBeAskedForAndNothingElse`. The simulator's storms check every range each second, and fail on any difference, which guards against false alarms.

## Changed tests

- The scripts `copy_is_no_second_opinion` and `wrong_replicas_all_differ` showed that A was not overwritten by reading from it. The read is now refused, so they require the refusal, and look into A's engine.
  The second also goes on to end the dispute as the guide says.
- `TestStoreFailsWhenAnEntryToApplyCannotBeRead` required that nothing at all be applied after the restart. A check's entry now stands before the damaged one, so it requires that nothing be applied from the damaged one on.
- The mutant `R28 digest` went with its guard: a digest no longer waits for holds.

## What it cost, and what is left

A check costs one entry in the log, and reads a range's history and records as well as its values. The log has new kinds of entry. A disputed range is unavailable until somebody acts.

A replica that has gone wrong still serves until a check finds it. The answer to a plain put or delete in a disputed range names the version that it replaced, and that is only the leader's word.

## A second reader

No way to a false alarm was found, by reading what goes into a digest against garbage, span deletes, late resolves, restarts, snapshots, merges, recoveries and unknown fields, or in 400 mixed storms.
There were two more ways to a wrong answer: [a damaged entry](bug-damaged-entry-outvotes.md) and [a store that was set aside](bug-set-aside-ends-a-dispute.md). And [a dispute outlasted its cure](bug-dispute-outlasts-its-cure.md). All three are fixed.

The changed tests are as strict as they were. Two mutants survived their tests. `R22 dispute-outlasts-a-store` did because a wiped store is not gone, so it now has `TestRemovingOneOfTwoWrongReplicasEndsNoDispute`.
`operator disputed-leaver-keeps-a-copy` did because a dismissed party keeps a copy anyway, as a diverged one, so it now names `TestOpinionOutlastsItsReplica`.

Two more suspicions were [reproduced later, and fixed](bug-disputed-leader-took-its-own-word.md).
