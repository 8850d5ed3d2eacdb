# A recovery said for ever that it could be run again

**How it showed.** An independent test of the operator's tools gave the clue, from a run on real processes. The only survivor rebooted once its ranges were rebuilt. Each `seam range recover` then took over a minute to say that it was "not finished, and can be run again".

**The cause.** A sole voter that reboots while its `--join` nodes are away [waits for them or for a word](../../docs/runbooks.md#the-only-node-waits). Only status and the log said so.

**The fix.** If nothing is left to rebuild, and the ranges do not confirm while such a node waits, the command says why and names `seam init --force`. It does not give that word itself, as it cannot know that the disk is no copy.

**The test** is `TestRecoveryNamesTheWordThatARebootedSurvivorWaitsFor` in `node`.

**The cost.** In that state the command gives up after eight seconds without progress, as it does for old disks, and not after a minute.

**The attack.** A tester who did not write the fix tried it on real processes, and it held.
