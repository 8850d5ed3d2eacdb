# Two tests waited for a sync that a voter need not make

**How it showed.** `TestDiskThatWasTrustedBesideAnOldOneStopsTheClusterOnceItIsShownToBeOld` once gave up waiting for a count of syncs to be heard, in about 190 runs on a crowded machine. `TestRestoresInTurnDoNotStopACluster` waited in the same way.
With 16 copies on three cores it came again, and the counts were printed: the voter had opened at 10 syncs, and had made none in 30 s. So the witness had nothing to hear, and no node was shut out.

**The cause** was in the tests. They started a voter with no peer to talk to, and needed it to get past its backup. Such a voter writes its log once, to raise its commit index to what it has applied, and only if that is behind.
It mostly is, as a commit index is logged only with the next entry or vote. By the code, a voter that votes while the others are being killed, as it has time to on a slow host, has nothing to write.

**The fix.** The voters now run together, so that they hold an election and each must sync. News passes only between the witness and one voter at a time, so each node hears just what it did before.

## Changed tests

In both tests only that part of the set-up changed. The restores, the limits and what is required are the same. The backups now also lack an election's entry.

## A second reader

Both are as strict as they were. Neither can pass for want of its set-up, since a voter that had heard too much would keep the cluster from going on, and a witness that had heard too little would cause no refusal.
The first failed when two outdated disks were excused, and the second when one was excused though nothing made up for it. Each passed 12 runs on a crowded machine.
