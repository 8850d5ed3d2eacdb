# A refused backup left no fork, though a drill had written to the place

**Found by** the independent test of [the fix that asks for proof](upgrade-rehearsal-with-own-mount.md), which had brought it in.

**How it showed.** A drill of ef3e152a backed up to the real place. The real cluster stopped its job, was upgraded, and was refused there. A prune then deleted the real backups, and a restore gave the drill's state.

**The cause.** With no record of the job, the round left no mark for readers.

**The fix.** It records a fork if its trail lacks the backup command that the place's manifests show last.
A drill that only goes on with a following job gives no command. If ef3e152a then stops the real job, no record differs from those of a cluster that wrote it all, so that is part of `copy-writes-first`.

**The cost.** If ef3e152a stopped a job, and about 400 later commands have pushed its own out of the trail, its place gets a fork too.

**The test.** `TestUnprovenPlaceIsForkedIfAnUnknownCommandWroteThere`.
