# Four tests of identity failed on a crowded machine

This is fixed. Two failures were the product's, and two the tests'. All four showed in one run of every package at once, with `-race -short`.

## A store that was slow to answer was declared gone

**How it showed.** `TestNodeDisownsOnlyWhatItRanItself`: another process answered for the store, and it was declared gone all the same.

**What caused it.** The last check before a node disowns a store is a call to that store's address. Half a second of silence counted as absence, and so did the node's own shutdown.

**How it was fixed.** A call that times out or is cancelled settles nothing, and is made again. It must be turned down: by a closed port, or by a process of another store.

**Which test shows it.** `TestNodeDoesNotDisownAStoreThatMayOnlyBeSlow` fails without the fix.

**What it cost.** If a node moves during its refill, and its old address swallows every packet for good, the damaged store is left to an operator.

## `init` gave up on a node that missed one call

**How it showed.** `TestRacingFoundersMakeOneCluster`: a founder said that a node had stopped answering, which was running.

**What caused it.** The survey asks each seed again and again, but the claim that follows gave up at its first failed call. A call has three seconds to connect. The message did not say why this one failed.

**How it was fixed.** The founder asks again for as long as its claims hold, which is ten seconds.

**Which test shows it.** `TestFounderClaimsAgainANodeThatMissedOneCall` fails without the fix.

**What it cost.** If a node dies between the survey and the claim, `init` takes ten seconds to say so.

## Changed tests

- `TestNodeDisownsEachDamagedStoreThoughItHasSinceMoved` waited to see two released folders at once. A node rightly deletes a released folder within seconds if less than a quarter of its disk is free, as was so on that machine.
  With a pause of seven seconds before the look, the test fails on such a disk, and passes on one with room.
  The node now has a disk that says it is half empty. So do those of `TestDamagedStoreWhosePlaceItsBackupTookIsNotReleased` and `TestLostOrDamagedStoreIsRebuiltFromPeers`, which had the same race. No assertion changed.
- `TestCopyIsRefusedThoughItsOriginalHasMoved` wanted the start itself to fail. But a start waits only half a second for its peers, by design. The copy goes on looking, and peers that hear the original keep it out.
  The test now takes the refusal at the start or afterwards, and also checks that the original keeps its store. That the start asks the peers is now shown by `TestCopyAsksThePeersWhereItsOriginalIs`, which has taken over the mutant.
- `TestNodeDisownsOnlyWhatItRanItself` asks again until the matter is settled, as a node does, in the two cases that get as far as the call. So silence cannot pass for the original's answer.
- `TestRacingFoundersMakeOneCluster` waits for each host to be in a cluster before it compares them. A founder offers its cluster for only three seconds, and a host that was in none yet counted as being in another.
  Its ten rounds also run in turn now, and not beside other tests. All at once they starved the whole package when cores were short. Each round has the same six founders racing, and the same checks.

## What is left

The membership tests use real time. On a machine that is crowded enough, calls take longer than their three seconds, and some fail.
