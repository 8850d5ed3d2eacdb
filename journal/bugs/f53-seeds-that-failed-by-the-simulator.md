# F53: two seeds failed by the simulator's own faults

## How it showed

One seed did not settle after a clone. In another, the simulator's operator panicked.

## The cause, and the fix

The first was [F31](f31-restored-disk-never-rejoins.md) in disguise, and has that fix and its tests. The operator now has a guard where it panicked.

## The tests

Both seeds pass, but that proves little: the simulator has gained faults since, so each now tells another story. So `TestImpatientOperatorPassesOverANodeWithNoStore`
plays the second story itself: the folders of the nodes that the operator is about to name are swapped for empty ones. Without the guard it ends in the same panic. The first story is that of `TestOldDiskRejoinsAfterItsPeersWereReplaced`.
