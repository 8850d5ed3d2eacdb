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

It was read, and not attacked with a new test. No other way in was found.
