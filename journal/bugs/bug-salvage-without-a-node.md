# A salvage went on without a node that was restarting

**How it showed.** A tester killed nodes and commands during a salvage of three sound disks, and ran the command again, as the guide says. One run finished with only two of them.
After a death and a reboot, the node that is left out may be the only one with the last writes. The command then exits with 0, and only its report, which the guide sends to a file, says `minority`.

**The cause.** Each run took whichever nodes answered. Nothing tied `--yes` to the plan that the operator had read, or to the run before. Nor did the prompt notice a disk that was restored while it waited.
`seam range recover` had refused both.

| option | against |
| --- | --- |
| Wait for nodes whose stores are reopening. | That is done too, but a dead process looks like a lost disk. |
| The operator names each lost node. | It does not notice a restored disk. |
| Each ended store records the others. | It does not cover the time between the plan and the end. |
| **The destination has an empty file for each store and incarnation.** | A plan leaves files behind. A reboot before the end needs a new plan, which does differ. |

**The fix.** A plan replaces those files. A run that is to end the cluster adds to them, and refuses if it lacks one. It checks before it ends anything, and after a prompt it asks the nodes anew.
An ended store keeps the incarnation that it ended in, so it may reboot freely. A disk that is lost in the moment between that check and the end still stops the command with the other nodes ended.

**The test.** `TestSalvageGoesWithoutNoDiskThatItsPlanHad` was seen to fail without the fix: the command ended the cluster, and exited with 0.
