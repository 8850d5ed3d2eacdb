# Restarts with no network split the cluster

**How it showed.** Each node restarted 17 times, with no sync counter, while the network was down. They then took each other for copies, for good, though every disk was intact (P11).

**The cause.** A tenure named its last 16 incarnations. The one that the peers knew dropped off the list. When they reminded the store of it, it claimed none of that incarnation's syncs, as an old copy would.

**The fix.** A tenure no longer names an incarnation that no peer can have heard of, so such restarts wear out nothing, however many there are. A process saves that it may be heard of before it answers a vetting.
The first version still named that incarnation's process, so a copy that was made just after a reboot passed for the heir of all that its original did later. The simulator found it as a range that waited for good.

The list then held 64, and one that was full showed nothing, so copies that rebooted 64 times together passed for the cluster's own nodes. It now has no bound, and the special cases for a full list are gone.
No bound is safe: a restored peer may know any incarnation as the latest. A chain of hashes was considered, but to show that it passes through an old link takes the links between.

**The tests.** `TestCopiesAreKeptOutThoughTheyHaveOftenRebooted`, `TestCopyFromBeforeAnIncarnationWasHeardOfIsNotItsHeir`, `TestClusterReformsAfterRestartsWithoutANetwork`, `TestRestartsThatNobodyHearsOfWearOutNoEvidence` and `TestStoreThatHasOftenRebootedIsNotTakenForACopy`.

**What it cost.** `PEERS` has two new fields, and is written once or twice more after a reboot. A store's hellos and its record in gossip grow by some 15 bytes with each reboot that a peer has heard of.
A hello may be 512 KiB, so after some 30,000 of them the node could no longer connect, and would have to be emptied.

The simulator's band of mistakes has a new fault, in which a node reboots 70 times with no network.

## Changed tests

`TestTenureThatHasLapsedIsNotTakenForACopy` is renamed, since no tenure lapses. It and the other tests of many reboots now make 200, and require the same.
`TestRestartsThatNobodyHearsOfWearOutNoEvidence` also requires that the tenure does not grow. The simulator's new fault changed the story of every seed in its band, and no check was loosened.

## A second reader

A process answered a vetting though it had failed to save that it might be heard of, which [split a cluster of sound disks](bug-unsaved-introduction.md). That is fixed. The changed tests are **as strict** or stricter.
