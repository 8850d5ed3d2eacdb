# A backup that ef3e152a wrote through a link can pass for a copy's

This bug is open.

**Found by** the independent test of the fixes to backups.

**How it showed.** ef3e152a backed up to a folder, and then through a link, whose job was stopped. The link was pointed elsewhere. After the upgrade, a backup to the folder recorded a false fork.

**The cause.** Those manifests name no author, and ef3e152a keeps no record of a stopped job. The folder's own job sees that the place went on without it, as it would after a drill.

**Two fixes failed.** They matched a manifest to a backup command in the audit trail, by its time. The first gave false forks of its own, and both [let a drill take the real place](upgrade-rehearsal-with-own-mount.md), which is worse. So [they are gone](../copies-and-their-backups.md#manifests-that-name-no-author).
To record no fork here would let a restore give a drill's state after the real cluster had tried to back up.
The same goes for any place whose job ef3e152a stopped or pushed out. The operator's `adopt-` file lifts the fork.

**The test.** `TestStoppedJobOfAnotherNameIsNoCopy` is expected to fail.
