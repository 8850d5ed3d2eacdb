# With five replicas, the removal of a node that came back waited for ever

**Found by** the fixer of [the case of three](bug-remove-of-a-node-that-was-paused.md). Its name was `removal-of-one-of-five-waits`.

**How it showed.** `seam node remove` was accepted for a silent node, which then came back. If its ranges had five replicas and only three or four other nodes stayed, the command went on waiting, and gave no reason.

**The cause.** `inquiry.MayEverLeave` compared the nodes that stay with three, whatever the setting and the policies said.

**The fix.** It compares them with the most replicas that those ask for, as the check before a running node's removal does. The command ends, and says to add a node or to cancel. It costs nothing.

**The test** is `TestRemovalOfOneOfFiveReplicasSaysThatTheyHaveNowhereToGo`.
