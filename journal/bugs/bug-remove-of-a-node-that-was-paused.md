# The removal of a node that came back waited for ever, with no reason

**Who found it.** The independent test of the operator's tools.

**How it showed.** On three nodes, `seam node remove` was accepted while the node was paused. Once it was back, the command went on printing how many replicas were left. None was dropped.

**The cause.** A node that does not answer may leave though its replicas have nowhere to go yet. The command never looked again.

**The fix.** If the node answers and fewer than three others are staying, the command ends. It says to add a node or to call the removal off, and the node stays marked as leaving.
Silent nodes count as staying, so a restart elsewhere does not end it. With five replicas, a cluster that would be left with three or four nodes is not covered.

The test once got "the removal was called off" instead, because the returned node answered before it had heard of its removal. The command now waits while its status still lists the node as leaving.
It can still be misled if that status is the returned node's own.

**The test** is `TestRemovalOfANodeThatIsBackSaysThatItsReplicasHaveNowhereToGo`.
