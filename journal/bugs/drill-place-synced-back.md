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

## Changes that hid their full backup's rival

A later reader, a model, listed every history of six manifests by two copies, with every subset of them archived. It found one more case in which a single archived manifest hid a rival.
The drill's first full backup was archived, and it had written changes, another full backup and more changes. A restore refused the second full backup's time, but took the changes after it.
Changes carry no authors from before they begin, and the full backup was compared only with its neighbors. Now the last full backup before the chosen manifest is compared with all that were read, which costs no read.
The test is `TestChangesAreRefusedIfTheirFullBackupHasARival`, and the mutant is `changes-hide-their-full-backups-rival`.

| restores that passed, of those tried | before | after |
| --- | --- | --- |
| At most one manifest archived (136,348 tried): the known edge, a later full backup | 2,838 | 2,838 |
| The same, any other | 42 | 0 |
| Any subset archived (633,852 tried): the known edge | 58,422 | 58,422 |
| The same, any other | 6,957 | 6,856 |

No sound place was refused. In all but 260 of the last row, both copies' first manifests are archived. The 13 of those 260 that were looked at have the rival archived, and the chosen copy's manifests on either side of it.
The listing lets each round succeed, which takes a place that is synced back or a very slow writer. It ran once, and is not kept. The manual now names this edge.
