# Operators' commands mixed the answers of two lineages

## How it showed

Nodes that a recovery had left behind confirmed that they needed nothing of the survivor, which took the command's marks and was retired with the only replicas of its ranges.
And a recovery on their side named the survivor as lost while it was answering.

## The cause

A store that answered from another lineage counted as silent, while statuses, confirmations and marks went to whichever node answered.

## The fix

A command takes the side of the first endpoint to answer, and hears statuses, routes and confirmations from no other. Each mark names the cluster and the lineage, and a node of another refuses it.
If a store that is not gone answers from another lineage, the command stops and says so.

## Tests, and cost

`TestRemovalIsNotConfirmedByAnotherLineage` and `TestRecoveryRefusesToNameARunningSurvivorAsLost`. `RemoveRequest` has two new fields, and a round of confirmations begins with a ping.
A stray recovered copy at a member's address must be stopped before any node can be removed.

## A second reader

It was at first only read. A later review attacked it, and found two things.

- **Each call took a side, and not each command.** `seam node drain` could find its node on one side, and then ask the other whether it was needed. The nodes that were left behind have never heard of one that joined since,
  so the command said that the only replica of a range could be stopped. The first endpoint had only to be slow once. `drain` and `remove` now keep to the side on which they found the node
  (`TestNodeIsJudgedOnlyByTheSideOnWhichItWasFound`, mutant `side-of-a-command`). A removal was already safe, since a node refuses a mark from the other side, and so was a recovery, which compares its plan's lineage.
- **A recovery that another had overtaken never ended.** It took the refusal of its marks for answers that had aged, and sent them again for ever. It now stops, and says why (`TestRecoveryThatAnotherHasOvertakenEnds`).
