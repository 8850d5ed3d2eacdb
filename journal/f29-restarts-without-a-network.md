# Restarts with no network split the cluster

**How it showed.** Each node restarted 17 times, with no sync counter, while the network was down. They then took each other for copies, for good, though every disk was intact (P11).

**The cause.** A tenure named its last 16 incarnations. The one that the peers knew dropped off the list. When they reminded the store of it, it claimed none of that incarnation's syncs, as an old copy would.

**The fix.** A tenure no longer names an incarnation that no peer can have heard of, so such restarts wear out nothing, however many there are. A process saves that it may be heard of before it answers a vetting.
The list holds 64, and one that is full is not taken for a copy by what it was reminded of.
The first version still named that incarnation's process, so a copy that was made just after a reboot passed for the heir of all that its original did later. The simulator found it as a range that waited for good.

**The tests.** `TestCopyFromBeforeAnIncarnationWasHeardOfIsNotItsHeir`, `TestClusterReformsAfterRestartsWithoutANetwork`, `TestRestartsThatNobodyHearsOfWearOutNoEvidence` and `TestTenureThatHasLapsedIsNotTakenForACopy`.

**What it cost.** `PEERS` has two new fields, and is written once or twice more after a reboot. A hello can be 1 KiB longer.

**What is left.** Copies that reboot 64 times in each other's company pass for rebooted nodes.

The simulator's band of mistakes has a new fault, in which a node reboots 70 times with no network.

## A second reader

What is left is open, and could be closed by keeping a store's whole line of incarnations. `TestCopiesAreKeptOutThoughTheyHaveOftenRebooted` shows it, as an expected failure.
The new fault changes the story of every seed in its band, and no check of the simulator was loosened.
