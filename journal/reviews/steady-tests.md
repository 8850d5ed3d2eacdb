# Tests that fail once in fifty runs

CI failed twice running, each time on one test that had passed in every run before it. With hundreds of tests on real nodes, a test that fails one run in fifty is enough.

## The options

- **Retry a failed test.** The second failure was [a bug in the product](../bugs/bug-ending-a-store-forgot-its-hearsay.md), which a retry would have hidden. It was not tried.
- **Run the failed test many times.** It passed 92 of 92 by itself.
- **Run whole packages again and again on few, crowded cores**, with more threads than cores, and trace each failure. With stalls put in for some packages, this found those below.
- **Read each test for a premise that it leaves to chance.** In the node's package that foresaw one failure, and missed the rest.

## What the repeats found

| tests | runs | what failed |
| --- | --- | --- |
| the node's package | about 90 of the whole package, a dozen with the race detector | Six tests, in about ten runs. Five left something to chance, most often who leads. One met a deadlock in Pebble's file system for tests. |
| [the other untagged packages](flaky-tests.md) | 1,194 of a package or part of one, many with stalls put in | 15 runs. Two causes were in the product: a large list took the memory of one that was being sent, and a closing node greeted a peer that then missed its death. |
| storms and system tests | about 455 of single tests | Three runs. Those and the thin margins led to three bugs: [bursts of locks and starved calls](../bugs/bug-costly-shut-others-out.md), and split votes on slow disks. |

[Each changed test](changed-fault-tests.md#the-nodes-tests-made-steady) has a second reader's verdict, and three were judged weaker.
A failed test of the node's package now logs each node's status and warnings. That showed three of the causes at a glance.

All of CI then passed, and a second run of the same code failed `TestForcedRemovalIsRefusedBesideARebootedNode`. That too was the product's fault.
A leader that outlasts one voter's death and the other's reboot refused current reads without saying whom the range waits for. The test nearly always kills the leader, so it seldom saw that.
Such a refusal now gives the reason. The test is unchanged, and the script `leader_says_why_it_waits` fails without the fix.

In that second run a test of foundings also hung. `MemFS.Link` has the same deadlock as `MemFS.Lock`, which the first repair had missed.
The engine's `TestSpansUsedAtOnceMatchTheirModels` later hung there too, in a run of CI. All the tests that cut the power beside other goroutines now share `testing/crashfs`, whose own test hangs at once on a bare `MemFS`.
Both calls now wait for any clone, and `Lock` takes its lock again. No check changed, as [a second reader](changed-fault-tests.md#the-readers-own-changes) confirms.

## What is still thin

- `TestClusterGetsOverTheBacklogOfAnOutage` and `TestRestoreOutlastsItsCommandAndANode` each failed once beside other work on their cores. Neither was traced.
- `TestStatusTellsOfLinksThatFailInTurn` needs 11 transfers through the etcd API, and gets 15 to 52. In one run each, this code got 52 where 9dd52c34 got 89.
- `costly` comes within a tenth of its limit on memory.

## The long runs

These were made once the last protocol had landed, beside other work.

| | result |
| --- | --- |
| `make model` | passed, in 33 minutes |
| `make mutants` | [20 of 906 needed work](../decisions/mutants.md), and two still survive |
| 12,000 seeds from 94,000,000, 600 from 8,094,000,000, and 300 each from 6,094,000,000 and 7,094,000,000 | passed. The aim was 100,000, which would take about 17 core-hours. |
| `make test` in a fresh clone, on two cores | passed, in 32 minutes |

The mutants and most of the seeds ran before the last changes for speed.

## Trying the manual

Someone who had not written the manual ran the tutorial, all 14 runbooks and the upgrade from 9dd52c34 from a fresh clone. Reboots and wrong clocks were imitated. The systemd unit and some branches of the runbooks were not run.
That found a forced removal that returned too soon, a setting that applied too late, and a runbook that restored from too early a time. These smaller faults are left:

- `seam init --timeout 5s`, with some `--join` nodes absent, blames the node that is running. With the default timeout it names the absent ones.
- `--endpoints` with the HTTP port only times out.
- After a salvage, the old cluster's status still advises a salvage.
- A lone node with a damaged log may still exit once `SYNCED` is deleted, so its runbook puts the backup first.
