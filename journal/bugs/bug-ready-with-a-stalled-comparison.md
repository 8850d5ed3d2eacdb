# An upgraded node was ready while it withheld a range

**Who found it.** The independent test of upgrades, by reading.

**How it showed.** Once [the comparison with its peers](bug-table-of-a-copy.md#a-swap-before-the-upgrade) had got no further for 20 s, `/readyz` passed. The next node could then go, and leave this one to lead a range for which it answers nothing.

**The cause.** One timeout ended both the node's draining and its wait to be ready.

**The fix.** After those 20 s the node is ready only if every range that it withholds could serve nobody anyway: it has no live majority, is disputed or being restored, or the replica has halted.

**The cost.** A replica that differs under a leader of ef3e152a holds up the rollout until that range's next check.

**The test** is `TestNodeWhoseComparisonHasStalledIsNotReady`. On real processes, such a node was still not ready after 40 s, and was 4 s after `range.check-every` was lowered.

**Since release 0.4** the comparison is [the range's own check](bug-table-of-a-copy.md#release-04), and has no timeout. The test is `TestNodeIsNotReadyUntilItsInheritedReplicasHaveMatched`.
