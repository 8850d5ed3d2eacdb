# A node that was paused while it wrote its files hung the salvage

**Found by** an independent test of the fixes, by reading.

**How it showed.** The command waited for as long as the node stayed paused, and did not say for which.

**The cause.** A file may take any time, so those calls had no limit.

**The fix.** While it waits for a node, the command asks for its status every 6 s. If that has no answer in a minute, it fails and names the node. Running it again keeps the files that are written.

**What it cost.** A pause of over a minute now needs that second run.

**The test** is `TestSalvageWaitsForASlowNodeAndGivesUpOnAPausedOne`.
