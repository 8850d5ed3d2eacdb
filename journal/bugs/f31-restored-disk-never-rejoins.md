# A restored disk that never rejoined

**How it showed.** A disk was restored as the runbook says. Since its backup, its peers had been replaced, restored or often rebooted. It kept them all out, for good (P12).

**The cause.** It vetted the real nodes by what it remembered, and by that they looked like copies that had gone on by themselves.

**The fix.** If a peer has heard this store go on from where its disk ends, and the process has admitted nobody in this incarnation, it believes that peer (`Protocol.shownOld`). The peer still vets it.
The evidence is [kept in the store's record](f25-two-doubtful-disks.md), so it outlasts the store's next report. A copy that already runs among other copies has admitted them, and so believes nobody in this way.

A real node that was off while its copy ran among other copies is shown the same proof. So whoever believes it takes that side in one step, and [counts as having lost its list of peers](f27-known-node-brings-word-from-copies.md). It can then carry no word back.

**The tests.** `TestOldDiskRejoinsAfterItsPeersWereReplaced`, `TestRestoresOneAtATimeAllRejoin` and `TestProcessThatBelievesItselfOldIsNobodysHeir`.

**What it cost.** The answer to a vetting carries each store's count of syncs.

Two seeds of the simulator failed beside this (F53). One was a copy that believed no peer. In the other, the simulator's operator named a node whose folder held no store, and panicked; it now passes over such a node.

## A second reader

On real processes a disk was restored twice, after a peer was wiped, after both were, and after its own store had been replaced. It rejoined each time.
But four storms of random restores, wipes, damage and reboots, one at a time, each [shut a restored disk out](bug-second-restore-shut-out.md). That is fixed.
By reading, a real node that reboots and meets copies before its own peers takes their side. It sees just what a restored disk sees, so [that cannot be decided](../decisions/undecidable-disks.md#x12-what-a-node-has-not-heard).

`TestRestoredDiskBelievesNewPeers` now gives its peer the cluster's credentials, which every real caller has. It is **as strict**.
The guard for F53 passes over a node that holds no store, which no operator could name, and loosens no check. Its seeds now tell other stories, so they prove nothing.

## A node that was off meanwhile

**How it showed.** A node whose own disk was current returned when none of the peers that it knew was still on its own disk: one had been restored, and the others replaced. It took them for copies, and kept them out.

**The cause.** In one history A was restored, and B and C were replaced by E and F. In the other B was replaced by E, and then copies of A and E went on together and removed C by force. The returning node was told the same in both.
An attempt to tell them apart by whether E had rebooted let in three forks of `TestVet`, and was dropped.

**The fix.** The two histories now leave different records. Copies that go on by themselves need the word of each, and [a quorum notes that](bug-backups-keep-serving.md). A restored disk is recorded without its word, and notes so once all its ranges have.
If every old copy that a peer brings has the second note, and no store has a new note of the first kind, they are not held against it (`Record.tookIn`, `Protocol.reliedOnAny`). Their originals are still called. A missing note counts as it did before.

**The tests** are `TestNodeThatWasOffDuringARestoreAndRemovalsRejoins`, which was an expected failure, and six new cases of `TestVet`. The mutant is `needed-copy-is-no-restore`.

**What it cost.** A store's record grows by some 15 bytes at each reboot.

**What is left.** If some quorum needed an unrecorded disk while the node was away, as in a power cut, or if the restored disk has yet to be recorded, the returning node still keeps the others out, and must be emptied.
It sees just what it would see of a fork, so [that cannot be decided](../decisions/undecidable-disks.md#x12-what-a-node-has-not-heard).

### A second reader

The first version of this fix [let in two kinds of fork](bug-spare-vouches-for-a-fork.md) that had been kept out. Both are kept out again.
