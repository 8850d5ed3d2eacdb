# An attack on the last changes of 0.4

A second reader, a model that had written none of the code, attacked what changed from ff8cb331 through d6d03d6c. It found two faults, and both are fixed. It also filled three gaps in the tests.

## What it found

### 1. A copy's full backup within the real cluster's archived changes

[The second fix for racing backups](../bugs/race-vouched-for-its-rival.md) doubted a later manifest that cannot be read only if both were of changes.
Say that the real cluster wrote the changes from 10 to 14, and a drill a full backup of 12, and no `fork-` file is left. If the changes were then archived or damaged, a restore offered the time 12, and gave the drill's data.

A test that lists every race of up to two manifests each, at four times, showed it. No other case passed, but for the known edge of a later full backup.
One job never writes a full backup of a time inside its own changes, so the exception is gone. Two jobs with different names for one place can. If the changes of one are then lost, a restore needs `--past-fork`.
The manual had also said that a restore refuses whichever manifest is archived. It now names the edge.

The test is `TestNoArchivingHidesARivalThatANameShows`, and the mutant is `full-backup-within-lost-changes`.

### 2. An expiry that is shortened

The help said that keys count as written when an expiry is set, and the manual that this leaves time to undo a mistake. But a change kept the keys' ages, as one line of the manual said.
So to type `30m` for `720h` deleted nearly every key of the span at once. A shorter expiry now gets a new ID, as a new one does. That delays a deletion by at most the new life.

The test is `TestExpiryThatIsShortenedBeginsAnew`, and the mutant is `shortened-expiry-keeps-its-ages`.

### Gaps in the tests

| gap | now |
| --- | --- |
| The storms reach a scan that visits the ranges which have stirred: 65 times in 60 seeds of the idle band. But they caught three of its four mutants in one of those seeds each, and the fourth in two. Only one of those seeds is among CI's eight. | `TestScansOfIdleRangesThatStirAreLinearizable` catches all four in its first two seeds. |
| No storm had a coordinator begin to share keys while its transactions held locks, which a node's now does. | The seeds from 71,500,000,000 do. 200 passed, with 45,399 add locks. |
| No test of the engine ran lingering sweeps, clearings and gathering together, though all now read the tables directly or reuse memory. | `TestSweepsClearingsAndGatheringTogetherChangeNoAnswer` passed 60 runs, and 3 under the race detector. With gathering's second look taken out, it failed 1 run of 5. |

## What held

| subject | what was tried |
| --- | --- |
| Old backups | A node of 0.3 made two places, with following jobs, nightly ones, a restart and stops. This release went on with both. Each manifest was then damaged in turn, oldest first, with a restore of the prefix after each. Every restore gave all the keys until it needed a damaged manifest, and none saw a rival. A new job also accepted a place whose every manifest but the newest was damaged. |
| A relay's scans by floors | The simulator has no relay. So four real nodes were built to relay at any size, with 901 ranges. One caller wrote to one range after another, and pushed some ahead in time, while three nodes were killed and two paused. All 1,188 scans were the state after some write, and none older than the last that had been acknowledged. The relay visited stirred ranges 656 times. |
| Rests, lingering writes and reused memory | Three nodes and a driver of 80 clients ran the ledger at overload under the race detector, with a feed, archival, splits, a kill and a pause. One node rested 748 times. No answer was wrong, none failed, and there was no race. |
| The simulator | 100 new seeds passed in each of nine bands, at e3a77427: spread transactions, queues, farewells, policies, expiry, floors, rushes, backups and cold reads. |

These were only read:

- **A scan's instant** lies after every first visit and before the stores' last answers. A range is idle only if it has no write at all after `since`, so a write beyond the scan's timestamp shows too.
- **`seam check`** puts in one batch only ranges with the same leader and voters. Each has its own timestamp, any error or split fails the batch, and a span of a failed batch is tried alone. No span is left without a verdict.
- **Deleted keys in partial manifests** come from the same chain that a restore of the prefix would use, which ends at the first hole in it.
- **A tally** lists the files under the flusher's lock, and every ingest refreshes the direct reader before it lets go of that. The last look at a moved pointer is under the lock too.
- **Two keepers** are what the model already had. A home's five replicas, the rivals' turns and the clients' windows change no rule.
- **Reused memory:** nothing keeps a round's claims, a sweep's garbage or the log's scratch shelves beyond the call that is given them.

## What was not tried

Nothing ran against a real S3, on more than four nodes, or at the main job's rates. The five replicas of a home were not run on real nodes.
A later full backup that cannot be read still hides a race, since its name is just like a sound place's.
