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

## One queue on slots of pinned cores

At `0ef29376` CI took about 40 minutes, in ten phases. They ran in a row because [a storm fails when it is starved](../bugs/bug-tests-on-a-crowded-machine.md), and most left the machine idle:
a quick storm keeps 1.2 cores busy, and four ran at once on 32. Cores of its own protect a storm more cheaply, so `cmd/seam-test` now runs everything from one queue.

| question | choice | what lost, and why |
| --- | --- | --- |
| What is a job? | Tests of one package, packed to 90 s by their recorded times. A scenario is a job by itself. | A whole package: the simulator's scripts take 316 s under the race detector. One test: about 4,000 processes, and tests that wait would no longer overlap. |
| How is a test found? | The compiled program lists it, and its job fails unless it gives a verdict. A test whose cases are jobs has one more job, which skips exactly those. | Lists in the Makefile, which go stale without a word. |
| When is it compiled? | Once for each suite, before any test runs, with the `seam` program. | `go test` in each job would link there, beside a storm. Linking the tests of real nodes for the race detector took 47 s on eight cores. |
| In what order? | The largest jobs first, and of one size the longest. | By length alone, a job for two slots would wait for both to end at once. This was not tried. |
| May simulations fill the cores that storms leave idle? | No. | Fifteen system storms passed with the simulator's suite at the lowest priority on the same cores. That is one run, and the storms that have failed in a crowd were not among them. |

### What jobs use

These are single runs on eight cores of a machine whose other 24 were busy. The figure is the job's processor time over its length, and leaves out nodes that it never waited for.

| jobs | cores kept busy | what they get |
| --- | --- | --- |
| 14 system scenarios and the storm with a bad disk | 0.3 to 2.7 | a slot of four cores |
| nine storms under the race detector, tried on one slot | 0.5 to 3.2 | two slots, as they had eight cores each before |
| the client's three system tests, which measure what their cores can carry | 0.6 to 2.5 | two slots, where they had the machine |
| floods, and tests that compile a program | 1.3 to 2.9 | a slot, one test at a time |
| the simulator, `mvcc` and `store` under the race detector | 1.7 to 3.7 | a slot |
| `node` under the race detector, two tests at once | 0.3 to 1.1 | half a slot, four at once |
| the other system tests of `node`, two at once | 0.2 | half a slot, four at once |

The first guess was that those last two kinds needed a core or two for each test. They wait as the plain ones do: four at once kept 0.2 to 1.1 busy.
The nine storms under the race detector all passed on one slot, but `elastic`, `five` and `TestProgressWhileFaultsLast` nearly filled it, and two of those have failed for want of processors before.
One slot for the six lighter ones would save about 20 s of a whole run, which is not worth a rule.

The fault `overload` starts 512 clients for each core, up to 4,096. On one slot it would have had half of its former load, so the storms that play it get two.
So do `bank`, which makes about 550 transfers a core and needs 1,000, and the storm of links that fail in turn, which used to have the machine.

The limit of 15 minutes is now for a job, where it was for a package. It only ends a hang.
The tests of known bugs cannot fail, so they left CI. `go vet` and `staticcheck` still compile them.

### The whole run

The recorded times, some of which were still guesses, came to about 10,600 seconds of one slot. That is 22 minutes on eight slots, after the compiling. Half of it is storms, and those that have two slots are most of that.
No single test is near the critical path: the longest are the two storms of three minutes, which start first. So no test was rewritten to run its cases side by side.
