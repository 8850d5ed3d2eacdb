# Sound disks that could not save their peers were taken for copies

**How it showed.** Three nodes lost power. Two of them saved `PEERS` as they started, and could then save it no more, as on a disk that has just filled. The cluster served. After a second power cut, with the disks well again, the
two kept the third out for good, and no range answered, though nothing had been restored (P11, P44).

**The cause.** `PEERS` says whether any peer can have heard of the present incarnation, and the next one [leaves it out of its line](f29-restarts-without-a-network.md) if not. A process clears that mark before it answers a vetting, but it
answered even if the save failed. Its successor then denied an incarnation that the ranges had recorded, which is just what an old copy does.

**The fix.** While its folder holds that mark, a process answers no vetting. One that could not save `PEERS` at all since it rebooted still does, since its successor takes the line from the store.

**The test** is `TestDisksThatCouldNotSaveTheirPeersAreNotTakenForOld`, and the mutant is `heard-only-once-saved`.

**What it cost.** A node whose disk begins to refuse between its reboot and its first meeting with a peer stays out until it can save that one small file. It tries at every meeting.

## A second reader

**It had a gap, which is fixed.** A save can fail after its rename, as the folder is synced. The folder then held the mark while the process believed that it did not, and the cluster split just as before.
Such a save now counts as one that left the mark. `TestDisksThatCouldNotSyncTheirPeersAreNotTakenForOld` fails without that.

No other way was found, by reading, for a peer to learn of an incarnation unvetted. A vetting that overlaps the first save waits for it.
