# The length of CI

At `b48ec34` CI took 31 minutes on 32 cores, and for much of that time most were idle. No test was dropped or shortened to mend that.

| what waited | for how long | what changed |
| --- | --- | --- |
| The simulator's tests and scripts ran mostly one at a time. So did the longest of `mvcc` and `store`. | up to 411 s under the race detector, and 156 s without | They run side by side. Having no near deadlines, they moved to the first step, where the known bugs mostly wait. The simulations have the lowest priority there. |
| The system tests played three storms at once, in any order, so one of three minutes could come last. | 446 s | There is one for each eight cores, as in the other steps, and the storms queue before the scenarios. |
| `TestSTM` tried its three levels in turn, after `TestAgainstModel`. | 118 s | Each level has a cluster of its own, and all run beside that test. |

The tests of real nodes no longer share their step with the simulations, so they are less crowded than they were. The exception is the system tests' fourth storm.
The client's system tests still have the machine to themselves, and run one at a time.
