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

## Simulations in the time that storms leave

By 0.4 a run took 1,642 s on 32 quiet cores. A model of the queue, fed with each test's recorded time, gave 1,478 s for the jobs, which leaves 164 s for compiling.
The slots were full throughout and the tail was short, so only holding fewer slots could help. By the model they were held for 11,800 s:

| jobs | seconds of one slot | cores that one job keeps busy |
| --- | --- | --- |
| storms under the race detector, on two slots | about 2,900 | 0.5 to 3.4 |
| the other storms, and the client's tests of capacity | about 3,500 | 0.3 to 2.7 |
| simulations, models and the engine's searches | about 2,400 | 1.7 to 3.7 |
| tests of real nodes that mostly wait, on half a slot | about 1,500 | 0.2 to 1.4 |
| earlier releases, archives, containers and clients | about 1,200 | not measured |

| change | what it gains | how that is known |
| --- | --- | --- |
| Jobs with no deadline hold no slot. Three run beside the others under `SCHED_IDLE`. | 235 s | the model, with those jobs taken to be 30% slower |
| Twenty of the 29 scenarios get one slot under the race detector. | about 100 s | the model |
| Eight of the engine's searches of faults count as having no deadline. | about 35 s | their recorded times |
| The compiled programs list their tests side by side. Each one under the race detector sleeps for a second as it ends, and they were asked in turn. | up to 100 s | a second for each program |
| Earlier releases are built with `-trimpath`. Each test unpacks one in a new folder, so Go's cache never had it. | about 25 s | an estimate |
| The two linters' targets run side by side. | not measured | |
| Long jobs of half a slot start early. | nothing today | the model; it keeps the longest test of `node` from becoming the tail |

The earlier answer to "may simulations fill the cores?" was no, for want of evidence. All 29 scenarios have now passed under the race detector on one slot, on a machine whose other
cores were busy, while compilers and simulations ran at the idle priority on the same four cores. That is harder than what they meet in CI. These are their figures from that run:

| scenarios | cores kept busy | what they get |
| --- | --- | --- |
| 18, from `dead-coordinators` to `snapshot` | 0.5 to 1.9 | one slot |
| `backup` and `backup-places` | 2.8 and 3.4 | one slot: they need not serve any amount, and took 133 and 243 s against 140 and 209 to 232 on two. Both passed again. |
| `load`, `append-only`, `etcd-watch`, `merge-pause`, `archive`, `cards`, `expiry`, `elastic` and `five` | 2.4 to 3.3 | two slots, as before, and so does any new scenario |

The tests that have failed for want of processors were also run once on one slot, which is half of what they get, with a filler on the same cores.
`bank` made 4,477 transfers of the 1,000 that it needs, and the storm of links 37 of its 11. The backlog's test passed, and so did `TestProgressWhileFaultsLast` under the race detector.

The guess was that those storms mostly sleep. Under the race detector a third of them nearly fill a slot.

| not done | why |
| --- | --- |
| Running the linters beside the tests | They compile, and so write to the disk that the storms sync. They also used to write and remove a folder in the tree, which other suites walk, and now use a temporary one. |
| No second's sleep at the end of each `seam` command under the race detector | It would shorten the storms that run such commands, and so what they play. |
| Two quick storms on one slot, or four jobs of real nodes | These are [the tests that have failed in a crowd](../bugs/bug-tests-on-a-crowded-machine.md). |

Together the model gives about 1,085 s for the jobs, and so just under 20 minutes with the compiling. **That is a forecast.** No whole run on a quiet machine had been timed when this was written.

A filler gets no time on a machine that something else keeps busy, so its limit is 45 minutes. It is then late, and does not fail.
