# A salvage cut a Commit from only one half of a split

**How it showed.** By reading. A deposed leader's tail has a Commit that writes two keys, and then a split between them. The request ID is free in another range, so the tail is cut at the Commit (R37).
But only the half with the home key was cut. The other replayed the tail for itself, and applied its leg. No attempt was reported, and a retry would pay that key twice.

**The fix.** A cut goes for every span that is taken from that tail, unless it is better supported than the home's. Equal logs on two stores could each give one half, so the plan now takes both from the elected replica.

**The test.** `TestRefutedCommitIsCutFromBothHalvesOfALaterSplit` has the home in either half, and the tail on one store or two. All four failed before the fix. The mutants are `cut-both-halves` and `halves-from-one-tail`.
