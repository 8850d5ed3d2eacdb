# A founding that was interrupted twice left a cluster with no range

**How it showed.** A review of [the fix for a second founding](bug-founded-again.md) stopped the founder at each write of `CLUSTER`. After one power cut during `seam init`, and a second during the restart,
the nodes formed a cluster with no range, and `seam init` said that it was already initialized. It had never held data. A founder with no other node refused to start.

**The cause.** A founder begins a new history at each reboot, which the folder records before the store does. A stop between the two made the store look like one of another history, and it was set aside.
Its successor used to finish the founding, but now only the store that began one may.

**The fix.** A store is not set aside for a history that is named for its own last incarnation (`store/affiliation.go`). Only that store can have begun it.

**The test** is `TestFoundingIsFinishedThoughASecondPowerCutInterruptsItToo`. **It cost** nothing.

**What is left.** By the code, a third power cut, after the store has opened and before it has recorded the next history, would do as the second did. That was not tried. The folders, which hold no data, must then be emptied.
A power cut between the last write of `CLUSTER` and the first of `PEERS` makes the founder wait for `seam init --force`, as one that has lost its list of peers does. Its log says so.

**A second reader** tried to break the fix by reading, and could not. A history is named only for the incarnation that begins it, so a store that newly passes is that founder's, or a copy of it from before it recorded the name, and holds an earlier state of the same history.
Such a copy still meets the checks of its cluster, its lineage and its sync counter, as any old disk does, and a copy that was started without a matching counter has a new random incarnation and is set aside as before.
