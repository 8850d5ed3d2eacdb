# A drill that ran ef3e152a before its upgrade can take over the real place

This bug is open.

**Found by** the independent test of the fixes to backups.

**How it shows.** Images run ef3e152a, and either follow to a mount of their own or stop the job. They are upgraded, and back up to the real place. There is no fork, so a restore gives their state, and a prune deletes the real backups.

**The cause.** A job's times vouch for every manifest without an author up to its last round or its stop, and the drill has moved those past the real cluster's last backup.

**No fix** has been tried. A job's last round should vouch for earlier manifests only if the place has that round's own. A stop under ef3e152a leaves no such time, so that case would need every stopped following job's place to be refused.

**The test.** `TestDrillThatWentOnElsewhereLeavesAnEarlierReleasesBackups` is expected to fail.
