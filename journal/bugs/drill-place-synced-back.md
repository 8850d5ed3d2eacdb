# A restore missed a rival that was not the next manifest

This bug is open.

It is fixed unless 32 other backups lie between the rivals.

**Found by** the independent test of the fixes to backups.

**How it showed.** A drill made three backups to its own copy of the place, whose files were then copied into the real one. `verify` named the rivals, but a restore of the drill's first time gave its state.

**The cause.** A restore compared its manifest only with those on either side.

**The fix.** It also compares it with both ends of each run of manifests that continue one another. So does a prune, for the full backup that it keeps.

**The cost.** Each reads up to two more manifests for each full backup. The real cluster's later times are refused too, until the drill's manifests are deleted.

**What remains.** A manifest carries 32 authors. It cannot show a rival that is older than all of them.

**The test.** `TestRivalIsFoundBeyondTheNextManifest`. `TestRivalIsFoundAfterManyOtherBackups` shows what remains.
