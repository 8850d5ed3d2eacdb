# The attack on the changes for speed

Two testers read the changes from bc4504f6 to 287e2f5b, and tried them on real processes. **Neither found lost data or a wrong answer.** One found [a merge that waited](../bugs/merge-waited-for-an-idle-neighbor.md), and saw the fix work.

## What held

- [The check of the promises](../runs/promise-checks.md#the-twenty-seventh-check), and scripts on 1,500 to 12,000 idle ranges through failovers, status and repair.
- 12,892 scans and counts in every mode, on 3 to 26 nodes, beside transactions, splits, merges and faults.
- 16 feeds that were up to 1.2 million changes behind, six restores, and two standbys that lagged.
- 19,401 deletions by expiry, while neighbors' policies were edited.

The last three also ran once beside nodes of 0.4. Their checkers were not tried against a broken build.

## Not tried

A slow disk, so no run is known to have reached a late flush or the ration of a late collection. Nor were wrong clocks beside expiry's new deletes, etcd watches that catch up, the packages, or over 10,000 replicas on a node.

## Leads, by reading

- `Iterate` with a very large limit reads its keys twice, so it may now outlast `history.keep`.
- A feed with no cursor, near the end of the history, may fail as too old during one long round that reads ahead.
- `seam restore --prefix` seems to fail if a filling disk takes its scratch file back.
- A policy that is divided by age is joined only by a later change. Until then its ranges do not merge, and each part counts toward the limit of 64.
- An idle range may answer a scan at a time older than `history.keep`. The answer is right.
- 0.4 does not remove the folder `staged`, so a snapshot that a crash has left keeps its room after going back.

## A seed that met a known bug

At 287e2f5b, `TestLastingFaultsStraightAfterAStorm/seed1` fails. A range drops a dead voter early, and 48 ms later one of the other two becomes slow for good. That is [`early-drop-strands`](../../docs/known-issues.md#outages), which is still open.
The seed came to it because streams had been added to every storm's scans. With that schedule `TestFloorsInStorms` also read only 21 idle spans afterwards, where it demands 30. The storms now have the workload that they had before these changes, and streams have a test of their own. **That moves the seed off the bug, and does not fix it.** The oracle is unchanged.

## Failures that are not explained

- `TestSnapshotFinishesThoughWritesWouldFillTheLogsMeanwhile` passes with its own seed, and fails with 6 of 80 others. In five a follower is still behind after 11 snapshots, and in one a log passes its setting by a sixth. Whether it did so before these changes is not known.
- `TestSalvageLosesNothingAfterAPowerCutDuringAPromotion` failed once on very crowded cores, since the range came back by itself and nothing was stranded. Its set-up probably took another change of members for the promotion.
- `TestForcedRemovalBesideADiskThatIsKnownToBeOldLosesNoWrite` failed once there too. The removal was refused, as it must be, but for want of a majority and not for the old disk.
- `TestRangeThatNeedsAFullDiskIsTheLastChoiceOfHome` failed on a trial build in which splits had another timing.
- Among 26 nodes on seven shared cores, one write and one scan ran out of time.
- The mutants of R34 that name a seed have not been run since the schedules changed.
