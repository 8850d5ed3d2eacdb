# A restore missed a rival that was not the next manifest

**Found by** the independent test of the fixes to backups.

**How it showed.** A drill made three backups to its own copy of the place, whose files were then copied into the real one. `verify` named the rivals, but a restore of the drill's first time gave its state.

**The cause.** A restore compared its manifest only with those on either side.

**The fix.** It also compares it with both ends of each run of manifests that continue one another. So does a prune, for the full backup that it keeps.

That still missed a rival which was older than all the 32 authors that a manifest carried. A manifest now accounts for the whole time since its place's last one, however many backups went elsewhere.
A reader also compares those ends with one another, so it finds a fork however long the drill went on.

**The cost.** Each reads up to two more manifests for each full backup. The real cluster's later times are refused too, until the drill's manifests are deleted. A full backup's manifest has up to 10 KiB of authors, and one of changes has fewer than before.

**What no file can show.** A drill may make over 400 backups, and prune its first ones, while the real cluster makes no more. Its files then look just like those of a real cluster that went on, beside an old backup that a prune missed. That is `copy-writes-first`: the real cluster's next backup records the fork.

**The tests.** `TestRivalIsFoundBeyondTheNextManifest`, `TestRivalIsFoundAfterManyOtherBackups`, `TestRivalIsFoundFromTheEndOfALongDrill` and `TestManifestDisownsStrangersSinceItsPlacesLast`.
