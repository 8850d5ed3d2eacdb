# A node that catches up on a busy machine takes itself for hung

**Who found it.** `TestRestoreOutlastsItsCommandAndANode` failed once, under the race detector at a low priority.

**How it showed.** A restarted node answered "the node's disk does not answer" for all of `seam check`'s patience. It shows at the first try if that test runs with `-race` at `nice 12`, beside two busy loops on two cores.

**The cause.** A worker counted as stuck once a round had lasted 4 s, however much it had done. A build that dumped its goroutines at that verdict showed rounds of over 16 s, and in each of 12 dumps the worker was applying a restore's entries.
The rounds were so long because their limit counts entries, and only for replicas that have eight or more. A few large entries in each of many ranges passed it.

**The fix.** A worker notes its progress after each replica's turn and before each exclusive step, and is stuck only if it makes none. The wait for other workers' rounds does not count, since those are judged themselves.
Once applying has taken half a second, the remaining followers go to the line of backlogs, so that messages and requests get their turn. Fetches were already judged by their progress.

**The cost** is one reading of the clock for each replica that applies in a round.

**The tests** are `TestStoreThatCatchesUpSlowlyIsNotHung` and `TestWorkerIsHungOnlyOnceItsStepsStop`.
