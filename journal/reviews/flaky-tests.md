# Tests that failed by bad luck

CI failed twice running, each time on another test that seldom fails. So the untagged tests were read for premises left to chance, and run many times on four crowded cores.

## What found the failures

Plain repeats found few. These made the rare orders common, each in a patched copy of the source:

- The whole process was stopped for 0.3 to 1.5 s at random moments. That widens any window between two lines of a test.
- News between nodes was up to 300 ms late, and polls of the system keyspace were up to twice as far apart.
- One sync of the log in 60 took up to 300 ms, and one read of a socket in 60 up to 60 ms.

| test | how often | cause | cure |
| --- | --- | --- | --- |
| `TestEveryListOfACrowdIsAnswered` of `memory` | once in about 35 plain runs | **A bug.** A draft was released just before its response was charged. The line could admit the next list in between, and a connection was dropped. | The line counts the room until it is charged again. |
| `TestStoreIsToldOfRefusals` | about 1 in 500 | **A bug.** A closing endpoint greeted a peer that redialed. The peer then learned of the death only from silence. | It gives no hello. |
| `TestPinOutlastsCollectionAndFaults` | 3 runs with stops | A GC threshold rises in steps of 5 s. One that came to rest among the writes just before the pin could never reach it. | The first garbage is at the pin. |
| `TestRecoveryOlderThanRequestKeepLeavesNoDoubt` | 12 of 28 with late news | A range's first leader was elected before it knew the time, and so kept the doubt. Nodes that share a machine need gossip for that. | Three machines: 0 of 20. |
| `TestGroupOfPlainRequestsAllocatesOnlyItsTickets` | 2 in 33 | It counts the whole process's objects, and 75 stray ones were enough. | A hundred times as many runs. |
| `TestLocalCleansUp` | 1 in 20 | A folder named for a port was there. Another test's cluster can take a port as soon as it is free. | It looks whether the port is reserved. |
| `TestRangesOnACluster` | once with slow syncs | A follower waits 30 ms for a timestamp, and a write does not wait for every follower. | The test waits for it. |
| `TestChangeThatFindsNoRoomIsRefused` | once in CI, and not in 120 more | It measures the room, and then fills it. The audit entry of `seam init` is written some 150 ms after the start, and a filler that it overtakes is not stored. | The test waits until its filler is stored. |
| `TestLimitsAreCheckedBeforeTheChange` | once with stops | **A bug.** A batch [gave up on a transaction that had applied](../bugs/bug-batch-gave-away-a-doubtful-share.md). | It keeps its share of the batch. |
| `TestTransactionMayBeAtAllItsLimitsAtOnce`, `TestLargestCommitReachesAHomeThatAnotherNodeLeads` | in 3 and 2 starved runs with the race detector | There they take 5 s and 2 s at best, and a call had 15 s. | It has two minutes. |
| The two `TestLogsStayWithinTheirSetting…` | in one such run | There 64 writers take up to 27 s at best. One write may wait for all the others, and had 30 s. | They have five minutes together. |
| `TestNewestDisksGoOnThoughTheirCopiesMadeMoreSyncs` | never: found by reading | It copies the folders of running nodes, which replace their files of parity every 5 s. | It copies until nothing has changed meanwhile. |
| `TestOneBadPageOfATableCostsASalvageNothing` | 46 of 400 | **A bug.** A read [shared an opening that had failed earlier](../bugs/salvage-shared-a-failed-opening.md). | The engine waits for that opening, and reads again. |
| `TestStoreThatIsSetAsideEndsNoDispute` | once in about 30 | It stops a node once its copy is on the disk. But the leader asks again at each check, and rightly refuses `seam range keep` while a voter that has not answered is away. | The test then removes that voter, as the refusal says. |

The client's tests were not seen to fail. But they counted attempts against timers of 25 to 500 ms, and listened again on ports that they had given up. They now run under `synctest`, in 7 s instead of 26.

## Left as it is

`TestRestoreOutlastsItsCommandAndANode` failed once under the race detector, at a low priority beside a build and other tests on four cores. Its restarted node took itself for hung while it caught up, for all of `seam check`'s patience.

An upgrade of several nodes on one machine may still leave ranges in doubt after an old recovery, if an election comes before the gossip. That errs on the safe side, and `seam doubt clear` ends it.

`TestLongStorms` failed once on five nodes, beside other tests in other network namespaces. A node's sync counter vanished, though no fault had cleared it, just after another store was lost for good. Three ranges then waited, as they must.
A local cluster names that folder for its port, and empties it as it starts. Ports are reserved only within a namespace, so another test has probably drawn the same one. That was not shown, and CI runs these tests in one namespace.
The checker also reported wrong balances and reads, because it could not read back which unknown transactions had applied. Both gaps in balances that were traced equal such a transfer, and each of eight missing keys has such a delete.

Fourteen runs under the race detector failed on six starved cores, and their outputs were read afterwards. One showed the bug of the batch above.
Every other complaint was of a deadline that had passed, or of nodes that took each other for silent. None was of a wrong value or a data race.

`TestClusterGetsOverTheBacklogOfAnOutage` failed once while its process was being stopped at random. It counts on the rate that it has just measured, so CI gives it the machine.

## A wrong step

At first the client's tests crashed the race detector. Under `synctest`, Go 1.26 runs a timer that is already due on its caller's thread, with one race context for all. The race build of that package now has one thread at a time.

## The tests that changed after 0dcd380a

The 155 tests that were added or changed up to 7826ae88, and those from there to 293131ee, each ran 20 times on two crowded cores, and 20 times with the race detector. None failed.
The race build leaves out or skips eleven of them. Three more had no such runs: `TestSalvageKeepsTheWritesBehindABadPage`, `TestNewLeaderDoesNotUndoASettingThatItHasYetToHear` and the script `five_replicas`.
Twenty runs miss a test that fails once in a hundred about four times in five.
