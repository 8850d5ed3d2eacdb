# A salvage vouched for old copies once their stores had broken

**Found by** a second reader of the salvage of damaged stores, as a suspicion. A test of four nodes then showed it.

**How it showed.** Three voters were put back on old copies and served, cut off from a fourth node. Then they lost their logs. The salvage listed the span, but its `until` was later than an acknowledged write that it lacked.
It was the same if the store that broke was the fourth's.

**The cause.** [The proof that disks are old](bug-salvage-calls-old-disks-sound.md) is in the list of peers. Only a node whose store ran gave that to the salvage.

**The fix.** A node that holds a broken store gives the list in its folder, and what its stopped store had heard since. If the list is lost too, each reboot of that disk counts as having been taken for sound.
A broken store had also kept back its tombstones, its copy of the settings, and what it had heard before an earlier salvage ended it. It now gives those.

**What it cost.** A broken store that has lost its list, and was once restored from an image, puts every span in doubt.

**The test** is `TestSalvageDoubtsOldCopiesThoughTheProofIsOnBrokenStores`.
