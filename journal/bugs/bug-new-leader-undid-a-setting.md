# A new leader undid a change of the number of replicas

**Who found it.** The independent test of the core gave the clue: just after `replicas` went from 5 to 3, a range went to 3 and then back to 5.

**How it showed.** In the simulator, a range took `replicas=5` and was handed to a node that had not yet polled. That node set it back to 3 until its next poll. No data was at risk, but the range could drop a voter that it had just been given.

**The cause.** A copy of the settings counts as fresh for 3 s. So a new leader's copy could be fresh, and still older than the one that the last leader went by.
The leader also read the setting, the policies and their freshness in three steps, and so could mix two copies.

**The fix.** A leader takes a policy only from a copy that was asked for during its own term. A poll is a current read, so no earlier leader had a later one. All three now come from one copy (`Env.PolicyFor`).

**The cost.** A new leader, or a new right half, may take a changed policy one poll later.

**The test** is `TestNewLeaderDoesNotUndoASettingThatItHasYetToHear`.
