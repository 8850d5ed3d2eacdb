# A voter that had missed a split waited for gossip

`TestAnswersAreRightWhileRangesChangeOnManyThreads` hung in 2 to 3% of runs when 14 shared four cores. A restarted store had missed four splits, and the log was truncated.
It refused the right halves' snapshots, since its old replica was in the way. It refused the left half's, since it must first ask the right halves' voters (R16), and did not know who they were.
Only the nodes' gossip told it that, and the test has none. A real node would have waited for its next news.

Each refused snapshot carries the descriptor that was lacking, so the store now learns it. All of 140 runs then passed, and `TestVoterThatMissedASplitCatchesUpWithoutGossip` fails without it.
The first guess, a lost wake-up of a worker, was wrong.
