# The word for old disks revived a range beside what it had become

**How it showed.** A tester of the operator's tools found it on real processes. Three nodes were backed up. Their ranges then split, and some halves moved to three new nodes. The backups were put back, and given `seam init --force`.
Some spans then had two ranges, and others none, for good. Acknowledged puts could not be read, and current scans gave the backup's values (P3, P5, P49).

**The cause.** [A forfeit](bug-accepted-old-disks.md) lets each range go on from the best log that is left. That takes its descriptor back too, while other stores keep the later ones, and a range that is behind its own descriptor breaks R6.

**The fix.** The command first looks for **stranded** ranges (`inquiry/forfeit.go`). Such a range waits, has no majority of sound disks, and is not what its old disks have, or has lost keys to a newer range.
Those spans are rebuilt as `seam range recover` would, in a recovery of their own, and so are any that have no majority. The forfeit begins only when no replaced range still has a majority of its old replicas.
A span with no replica is never started empty by the word. `seam range recover` may now be run with no node named, to show that and ask.

| other options | why not |
| --- | --- |
| Refuse, and have the operator name the old disks as lost | That gives up every range that only they hold. |
| Rebuild every range that waits | Each would fall to one replica, though most have not changed. |
| Spare a range whose sound voter has the newer descriptor | It depends on that voter's being elected before a second word lets the old two elect each other. |

**The tests** are `TestRangeThatSplitAfterItsBackupsIsRebuiltByTheWord`, which failed three runs of three without the fix, and those of `inquiry/forfeit_test.go`. The mutant is `word-rebuilds-stranded-ranges`. The tester's script passes.

**What it cost.** Such a word restarts every store twice, and uses two of a cluster's 256 recoveries. The rebuilt ranges have one replica until they regain the others. If nothing waits after the rebuilding, the command takes ten seconds more to find that out.

## A second tester

A tester who attacked the fix on real processes brought the stale reads back, three times of three, by cutting a restored node off for two seconds as each word began. A replica names old disks only once it has met their stores,
so that node passed for sound. The command took silence for proof.

Now every range that is spared must be shown to be intact: most of its voters have its newest descriptor, and no newer range has any of its keys. One that is neither intact nor stranded in two canvasses running keeps the command waiting,
and after ten seconds the word is refused. The test is `TestForfeitWaitsWhileARangeIsNeitherIntactNorKnownToBeStranded`, and the tester's script passed three times of three.
The same tester found [a panic](bug-plan-panicked-at-a-remnant.md). Three runs under load, with 22 restores beside merges, moves and interrupted commands, lost nothing that was written afterwards.

## A third tester

A tester who attacked that change found that it refused the word for ever, if one voter was gone and the sound one had missed a split that the old disk had. The range was not intact, and counted as stranded only if an old disk was behind.
Now any waiting range without a sound majority is stranded unless it is intact. The case is in `TestForfeitRebuildsOnlyRangesThatHaveChangedSinceTheOldDisks`, and the tester's script passes.
