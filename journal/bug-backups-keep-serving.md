# Backups go on serving once they are shown to be old

**How it showed.** A range moved from A, B and C to D, E and F. The first three were then put back to before the move, and all six were started after a reboot. Whenever A, B and C met each other first, they served the old value while D, E and F
served the new one, and neither side stopped (P3, P12, P51). If the later three had started first, all six became one cluster.

**The cause.** Until they meet another node, three such disks [look like a power cut](undecidable-disks.md#x1-two-restored-disks), so their ranges record the restart. Evidence that a disk is old is weighed only until then.
The later side keeps them out and logs a warning, and nothing tells them to stop.

**What was tried.** A node wrote `FENCED` and exited if a peer's endings were the first proof that its own disk and two more were old. It stopped nobody in the case above. The proof need not come whole: each of the three hears of its own store from whoever
it meets, and passes that on, so no later meeting brings three that are new.

Counting the old disks that were known already would stop a sound cluster. One whose nodes were restored one at a time, and each caught up, has just the same roster, and any node that had been away meanwhile would stop it.

**What a fix needs.** The difference lies in the ranges. Each would have to keep which unproven incarnations made the wide quorum that recorded a restart, and stop if two of them are later shown to be old.
That stops a copy which is run on purpose too, once it can reach its originals, and `TestCopyOfAWholeClusterStaysApart` now requires such a copy to go on serving.

**The test** is `TestBackupsStopServingOnceTheyAreShownToBeOld`, an expected failure. It needs only a fourth node that has heard the three get further.
