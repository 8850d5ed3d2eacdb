# A stop hid what a drill of ef3e152a had written

**Found by** the independent test of the fixes to backups.

**How it showed.** A drill of ef3e152a wrote to the real place. The real cluster was upgraded, stopped its job and backed up there, with no fork. A restore of the drill's time gave its state.

**The cause.** Those manifests name no author, and the stop forgot the job's times.

**The fix.** The stop saved the job's times, and a manifest between those and the stop was a copy's. That [was not enough](upgrade-rehearsal-takes-the-place.md), and has been replaced.

**The test.** `TestStopDoesNotHideACopyOfAnEarlierRelease`.

**A second reader's leads.** A folder that was moved to a stopped job's name [did give a false fork](upgrade-link-moved-on.md), and [a distant manifest did fail a restore](distant-manifest-fails-a-restore.md).
A salvage that loses an audit entry gives no fork: its new cluster has another ID, and is refused the old place before any round begins.
