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

## A second reader

Both changes to the product were probed with throwaway tests. The changed tests were judged by reading, and no mutant was run.

**Disowning is safer than it was, but "it must be turned down" says too much.** Only a timeout or a cancellation is asked again, and every other error still counts as absence.
An address that accepted the call and then closed or reset it had its store declared gone. A live node does that when it evicts a connection that has not yet said what it is, or has no store attached, and so does a proxy.
By reading, the same goes for an unreachable host, a failed TLS handshake and another protocol version. This is not new, and the other proofs are still needed: the peers know of no later start, and every range does without the store.
It would be sounder to list the errors that show absence.

**Asking again does not let two founders outlast a promise.** The ten seconds begin before the first claim, a promise binds for twenty, and the deadline is checked after the last claim.
While one founder kept calling a node that dropped its calls, a rival for a node that it had already claimed was refused.

**But a promise is kept only in memory.** When that shared node restarted during the wait, `claimAll` succeeded for both founders. The probe gave each its list of nodes, and so left out the survey and the founders' claims on themselves.
Two clusters would also need the rival not to find the first founder, and that one not to hear of the rival's cluster in time. That was not tried.
The gap is older than this change, since a founder could already wait ten seconds behind a rival. Now a node that is down holds it open as well.

| test | as strict as before? |
|---|---|
| The three that were given a half-empty disk, and the two that now share that helper | Yes. No assertion changed. |
| `TestNodeDisownsOnlyWhatItRanItself` | Yes. A wrong "gone" is settled, so asking again cannot hide it. Where another process answers, the matter must now be settled too. |
| `TestCopyIsRefusedThoughItsOriginalHasMoved` | Not alone: it takes a late refusal. `TestCopyAsksThePeersWhereItsOriginalIs` covers the search, but calls it directly, so neither shows that a start runs it. The check of the original's store is new. |
| `TestRacingFoundersMakeOneCluster` | Yes for safety: one founder wins, and all end in its cluster. It no longer shows that all have joined when `Found` returns, which the offer's time limit never ensured. Rounds in turn meet less contention. |
