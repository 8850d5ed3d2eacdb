# A restored disk that never rejoined

**How it showed.** A disk was restored as the runbook says. Since its backup, its peers had been replaced, restored or often rebooted. It kept them all out, for good (P12).

**The cause.** It vetted the real nodes by what it remembered, and by that they looked like copies that had gone on by themselves.

**The fix.** If a peer has heard this store go on from where its disk ends, and the process has admitted nobody in this incarnation, it believes that peer (`Protocol.shownOld`). The peer still vets it.
The evidence is [kept in the store's record](f25-two-doubtful-disks.md), so it outlasts the store's next report. A copy that already runs among other copies has admitted them, and so believes nobody in this way.

A real node that was off while its copy ran among other copies is shown the same proof. So whoever believes it takes that side in one step, and [counts as having lost its list of peers](f27-known-node-brings-word-from-copies.md). It can then carry no word back.

**The tests.** `TestOldDiskRejoinsAfterItsPeersWereReplaced`, `TestRestoresOneAtATimeAllRejoin` and `TestProcessThatBelievesItselfOldIsNobodysHeir`.

**What it cost.** The answer to a vetting carries each store's count of syncs.

**What is left.** A node whose own disk is current, and that was off while one peer was restored and another removed, still takes them for copies. Its log says to start it with an empty folder.

Two seeds of the simulator failed beside this (F53). One was a copy that believed no peer. In the other, the simulator's operator named a node whose folder held no store, and panicked; it now passes over such a node.

## A second reader

On real processes a disk was restored twice, after a peer was wiped, after both were, and after its own store had been replaced. It rejoined each time.
But four storms of random restores, wipes, damage and reboots, one at a time, each [shut a restored disk out](bug-second-restore-shut-out.md). That is fixed.
By reading, a real node that reboots and meets copies before its own peers takes their side. It sees just what a restored disk sees, so [that cannot be decided](undecidable-disks.md#x12-what-a-node-has-not-heard).

What is left is open. It needs a disk that no peer heard its store get past, and that returns when none of the peers that it knew is still on its own disk. `TestNodeThatWasOffDuringARestoreAndRemovalsRejoins` shows it, as an expected failure.

To believe such peers is not safe in general. In one history A was restored, B and C were replaced by E and F, and E then rebooted. In the other B was replaced by E, and then copies of A and E went on together and removed C by force, while the originals
of A, C and E are silent. The returning node knows neither E nor F, and is told the same in both. To let in both would break P51, and to keep out both costs one emptied folder.
The test's own history has no reboot of E, and could be told apart by that. It was left, since the rule that would have to be loosened is the one that keeps recovered backups out.
A later review tried it: a peer was believed if it brought just one old copy, and no store that the node did not know had ever rebooted. The expected failure then passed, but three cases of `TestVet` let in a
copy that had declared its originals gone. Nor would the rule have helped once any new node had rebooted. It was dropped.

`TestRestoredDiskBelievesNewPeers` now gives its peer the cluster's credentials, which every real caller has. It is **as strict**.
The guard for F53 passes over a node that holds no store, which no operator could name, and loosens no check. Its seeds now tell other stories, so they prove nothing.
