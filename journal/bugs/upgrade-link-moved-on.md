# A backup that ef3e152a wrote through a link can pass for a copy's

It is no longer counted as a bug, but as a step of the upgrade from 0.2 (ef3e152a). The refusal gives no wrong answer, and its error names the remedy.

**Found by** the independent test of the fixes to backups.

**How it showed.** ef3e152a backed up to a folder, and then through a link, whose job was stopped. The link was pointed elsewhere. After the upgrade, a backup to the folder recorded a false fork.

**The cause.** Those manifests name no author, and ef3e152a keeps no record of a stopped job. The folder's own job sees that the place went on without it, as it would after a drill.

**Two fixes failed.** They matched a manifest to a backup command in the audit trail, by its time. The first gave false forks of its own, and both [let a drill take the real place](upgrade-rehearsal-with-own-mount.md), which is worse. So [they are gone](../decisions/copies-and-their-backups.md#manifests-that-name-no-author).
To record no fork here would let a restore give a drill's state after the real cluster had tried to back up.
The same goes for any place whose job ef3e152a stopped or pushed out. The operator's `adopt-` file lifts the fork.

**No rule can spare the operator that step.** Take a cluster whose following job writes up to T and is then stopped. Take also a drill that was copied before T, never saw the place, and was stopped at the same time.
Both have the same records, and see the same files. These ways to go on were weighed, and not built:

| option | why not |
| --- | --- |
| Compare the place's state at T with the cluster's | The stop dropped the pin, so that history is gone after `history.keep`. |
| Compare only the keys that the cluster has not written since T | The drill passes if it has since written the keys in which the two differed, as a replay of the ledger's load would. An idle drill's stale backups pass too. |
| Write a full backup and record no fork, but keep prunes from the older files | A restore of the latest time gives a drill's state. |
| Write a full backup, and record the fork as well | `seam backup` succeeds, but restores and prunes still refuse. A real cluster that still runs ef3e152a knows no forks, so it restores a rehearsal's backup, and prunes its own. |

The file may name any later time, and ef3e152a ignores it. So [the upgrade's steps](../../docs/upgrading-older.md#places-whose-backups-were-stopped) have it made beforehand. On three real nodes, no backup then failed.

**Release 0.4 changes nothing here.** It ends support for nodes of 0.2, but the missing fact is in what 0.2 left on disk, so the two clusters above still look alike.

**The test** is `TestUnprovenPlaceIsForkedUntilItIsAdopted`. The expected failure, `TestStoppedJobOfAnotherNameIsNoCopy`, demanded the opposite for the same files, and is gone.
