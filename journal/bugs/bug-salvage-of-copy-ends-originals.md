# The salvage of a stray copy ended the real cluster

**Found by** a test of the project, which was then changed to allow it, and again by the independent test of salvage.

**How it showed.** An old copy of one folder ran at another address, with a new node that had joined it. A salvage with the copy as its only endpoint ended the originals.

**The cause.** The new node linked the copy to the originals. And the copy's address replaced its original's in the list of nodes to ask, so the two were never seen together.

**The fix.** The command asks every address that any answer names, and so finds both. And if an endpoint is known to be an old copy, it refuses to end unnamed nodes that have a majority of every range by themselves.

**What it cost.** To salvage a healthy cluster through a node that was once restored from an image, one must name the other nodes too.

**The test** is `TestSalvageOfAStrayCopyEndsNoNodeOfTheOriginals`, which again allows no original to end.
