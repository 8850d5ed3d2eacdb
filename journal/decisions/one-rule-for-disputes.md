# One rule for replicas that disagree

## The problem

`Verdict` compared each replica with the next two. With five voters it passed `A A A A B`, and named the first of `A B B A A` as wrong.

A disputed range also went on working in part. It took writes that overwrite, once a second check had shown that only keys differed. It was repaired when a node died. It ended when the history had expired, or when nodes were
removed, unless that removal had begun earlier. Each of those needed rules of its own, and 23 of the indexed bugs are about replicas that disagree.

## The choice

Independent replicas that agree, and are a majority of the voters, outvote the rest. Any other difference stops the range until there is such a majority, or until `seam range keep` names a replica.

| option | why not |
| --- | --- |
| Two independent replicas suffice, as before | Of five, two pairs can differ. |
| Keep removal as the operator's word | It needs a spare node or `--force`, which a bare majority no longer allows. It also moves every other range off a node for the sake of one. |
| Keep the repairs | A repair copies data that may be wrong, and drops data that may be right. |

The cost is that a disputed range which loses a node stays a replica short until an operator acts, who is needed by then anyway.

More than one replica can now be diverged, even a majority. They still vote, and a diverged leader hands over only to one that is not. If the replica that was kept loses its disk before it has refilled another, the way on is a salvage.
So the command refuses a replica that is down or behind.

Copies that come to agree no longer take back a difference that the log has. They used to, if all three answered.

`TestOnlyAnIndependentMajorityOutvotesTheRest` has 21 cases of two to five voters. `Diverged` became a repeated field with the same number, so old records and entries mean what they did.

## Changed fault tests

| test | successor |
| --- | --- |
| `TestDisputedRangeIsRepairedWhenANodeDies`, `…ThoughItHasOutgrownItsSnapshots`, `TestDisputeEndsThoughARepairWasBegunInVain` | `TestDisputedRangeIsRepairedOnceAReplicaIsKept` |
| `TestOpinionOutlastsItsReplica` | `TestOnlyRightReplicaIsNotReplacedWhileItIsAway` |
| `TestDisputeEndsOnceTheWrongValueIsOverwrittenAndForgotten`, `TestDisputeEndsSoonAfterStrayKeysAreDeleted` | `TestOnlyRightReplicaPrevailsOnceItIsKept` |
| `TestDisputeOverValuesAloneHoldsUpNoTransactionAndNoPut`, `TestDisputedRangeAcknowledgesNoPutThatAReplicaHasNoTimeFor` | `TestDisputeStopsWritesAndTransactionsUntilAReplicaIsKept`; and `expectUndecided` requires a put to be refused too |
| `TestLeaderInDoubtAcknowledgesNoResolveThatAReplicaHasNoTimeFor` | It now allows no acknowledgement at all, and repeats the Resolves after the dispute. |
| `TestReplacedDiskLeavesADisputeItsRightReplica`, `TestDisputedRangeOutlastsTwoRestartsInTurn`, `copy_is_no_second_opinion` | They made a replica fall behind by writes during the dispute, which are refused now. The script restores an old disk instead. |
| those that ended a dispute by a removal or by writes: `dispute_keeps_a_copy`, `wrong_replicas_all_differ`, three in `vouch_test.go`, `TestReplicaWithNoRoomForACopySaysSoAndIsNoDeadEnd`, `TestStoreThatIsSetAsideEndsNoDispute`, the scenario `disputed` | They name the replica to keep. A wiped node is no longer refilled during a dispute, so the scenario expects two disputed replicas, and the node's test gets its copy from a voter that has fallen behind. |
