# The length of CI

At `b48ec34` CI took 31 minutes on 32 cores, and for much of that time most were idle. No test was dropped or shortened to mend that.

| what waited | for how long | what changed |
| --- | --- | --- |
| The simulator's tests and scripts ran mostly one at a time. So did the longest of `mvcc` and `store`. | up to 411 s under the race detector, and 156 s without | They run side by side. Having no near deadlines, they moved to the first step, where the known bugs mostly wait. The simulations have the lowest priority there. |
| The system tests played three storms at once, in any order, so one of three minutes could come last. | 446 s | The storms queue before the scenarios. |
| `TestSTM` tried its three levels in turn, after `TestAgainstModel`. | 118 s | Each level has a cluster of its own, and all run beside that test. |

The tests of real nodes no longer share their step with the simulations, so they are less crowded than they were.
The client's system tests still have the machine to themselves, and run one at a time.

## Three system storms at once again

Four at once were tried in two whole runs, both beside other work. In one, `TestStatusTellsOfLinksThatFailInTurn` served too little, and in the other `bank` did, with 613 transfers of the 1,000 that it needs. No answer was wrong.
Neither was a regression. Played side by side with `b48ec34`, the first served as much, and `bank` made 3,093 to 3,321 transfers against 2,484 to 2,890. The fourth storm had saved little time, so there are three again.
