# With five replicas, the removal of a node that came back waits for ever

This bug is open.

**Found by** the fixer of [the case of three](bug-remove-of-a-node-that-was-paused.md), who left it.

**How it shows.** `seam node remove` is accepted for a silent node, which then comes back. If its ranges have five replicas and only three or four other nodes stay, the command goes on waiting, and gives no reason.

**The cause.** `inquiry.MayEverLeave` compares the nodes that stay with three, whatever the setting and the policies say.

**A fix.** It would need the number of replicas of each of that node's ranges. That was not built.

**The test** is `TestRemovalOfOneOfFiveReplicasSaysThatTheyHaveNowhereToGo`, which is expected to fail.
