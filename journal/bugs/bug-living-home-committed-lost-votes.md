# A range that lost nothing committed on votes that a recovery had lost

## How it showed

A review of [the proofs that a rebuilt span asks for](bug-vote-that-a-recovery-lost.md) looked for answers that no rebuilt span is asked about, and scripted two.

- X checks `h` and puts `a`. Its hold on `h` is lost, and its Commit is slow. After the recovery Y checks `a` and puts `h`, and then X's home commits X.
  Both callers were told that their conditions held, which no order of the two allows. Nothing that the command showed was lost, and Y began after it had ended.
- X has its decision from a home that is then lost. After the recovery it finds its hold in a range that lived, and its caller was told "done", though the home's write was gone.

By reading, a dated ID could apply twice in the same way: a repeat with another home got its votes before the loss, waited for the first call's hold on the ID, and committed once that was dropped.

## The cause

Only rebuilt ranges knew of a recovery. A transaction that only reads its held legs waits for no Resolve, and one whose home is lost sends that home nothing more, so neither ever asked one.

## The fix

Every survivor enters a new lineage before anything is rebuilt, so every leader knows. It logs the number of recoveries with each step of a transaction. That number gives the first generation of an **era**,
which is above all that came before, and below those of the ranges that are rebuilt.

- No range votes for an attempt that names a generation of an earlier era. So an attempt that a recovery overtakes begins again and is whole, where it used to be divided and unknown for good.
- A Resolve of a decision from an earlier era is answered `UNSURE`, and the coordinator then asks all the transaction's ranges.
- A rebuilt range's generation is above those of an earlier recovery, even if the only store that knew them is lost. They could be equal, and the gap would then have trusted attempts from between the two.

The review found two smaller holes.

- The time that the command showed for a span ignored a hold on a request ID alone. A transaction from before that time could lose its record, and then applied twice, or was unknown for good if it had a date. The time is now no later than that hold.
- A rebuilt home bars any attempt that it does not know, and gave that bar to a copy of the Commit as proof that nothing had changed. It took a birth later than the time of the recovery, and so a wrong clock. The copy is now left in doubt.

## Tests

`TestCheckWhoseHoldARecoveryLostIsMadeAgain`, `TestTransactionWhoseDecisionARecoveryLostIsNotConfirmed`, `TestRebuiltRangeIsNewerThanThoseOfEarlierRecoveries`, `TestRecoveryShowsATimeBeforeARequestIDThatItLoses` and
`TestBarOfARebuiltHomeLeavesACopyOfTheCommitInDoubt` each fail without their fix, and each has a mutant. The simulator's recovery now begins a lineage.

`TestRepeatsAfterARecoveryAreAnsweredTruly` found the held ID. Some of its runs now have two recoveries, or survivors whose clocks are all an hour behind. It also requires an answer for every undated transaction that was first sent two seconds or more into the outage.

## What it cost

In a cluster that has ever been recovered, a new coordinator makes one attempt in vain, unless one of its keys is in a rebuilt range. A transaction that is being resolved as a recovery begins takes one more round.
`Writes` has a new field, and a rebuilt range's generation is above 2⁴⁴.

## What is left

An answer that is already on its way when a recovery begins can be of a write that is lost, as that of a single write can.

## Changed tests

`TestTransactionWhoseVoteARecoveryLostIsNotConfirmed` now has the home commit during the outage, and asks what it did. Its old script is `TestHomeThatLivedCommitsNoVoteFromBeforeARecovery`, which requires the transaction to be whole.
The mutant `gap-has-no-end` is now caught in `eval`. The dates of the random test are now from a node's clock, as a client's are.

The two system tests of recovery run the command again if it fails, and kept only its last output. A second run shows only what is left to rebuild, so they would have called a loss unshown that the first had shown.
They now keep every run's output, as the runbook tells an operator to. No such failure has been seen.

## A second reader

This was by reading. Only a leader logs the number of recoveries, and a coordinator learns a generation only from a range, so one that a caller makes up affects just its own attempt. A refusal names the generation that will do.
A cluster can be recovered 256 times, so generations stay below 2⁵³, and are exact in JSON. Nothing packs one, or the replica ID that is made from one, into fewer than 64 bits.

The changed tests ask what they did, and the old script now has a stricter answer.
