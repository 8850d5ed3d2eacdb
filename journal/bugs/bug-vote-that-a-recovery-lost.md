# A transaction committed on a vote that a recovery had lost

## How it showed

`TestTransferThatARecoveryDividedIsNotConfirmed` failed once on a crowded machine: a repeat was told that a transfer was done, and one of its three writes was missing.
The transfer had committed well after the time that was shown, so it was none of the four known cases, `repeat-at-the-gap`, `proof-is-shared`, `proof-is-split-off` and `dated-after-recovery`.
That run left no trace of the transfer's steps. The cause below gives the same report in the simulator, from a script and from 4 of 12 random runs with no dated IDs.

## The cause

A rebuilt range doubted a stretch of time, which ended at the recovery. But a vote can wait. One range voted, on the two stores that were then lost. Another Prepare of the attempt waited out the
outage, and was granted by a rebuilt range. A home that had lived committed it, at a timestamp after the stretch. The Resolve found no hold, and nothing doubted that timestamp, so
even the first caller was told of success. No leader had barred the attempt, since the only hold had gone with the stores.

The known cases have the same root. A timestamp does not say when a transaction's votes were given, nor which transaction it is.

## The fix

A rebuilt span confirms its part of a transaction only on one of three proofs, and none rests on a clock.

- **The survivor had it.** The transaction committed by the time that the command showed, which is no later than the survivor's first undecided vote. The tail of the log no longer counts, as it may be a deposed leader's.
- **It began afterwards.** Each attempt names the highest generation that its coordinator had heard of before the first Prepare, and the decision keeps that. A rebuilt range's generation is above all that came before.
  Such a range refuses an attempt that names less, so the transfer above now begins again, and is whole.
- **Its hold outlasted the recovery.** The proof names the attempt, whose nonce is now in the decision. A span's proof is in the range's state, and is cut by a split.

A Resolve no longer judges. If it finds no hold, or its range doubts the decision, the coordinator asks all the transaction's ranges, as a repeat does. So does the repeat of a declined transaction.

Each vote says when its keys were last rebuilt, and the home does not commit a transaction that is dated before that. It is not enough to ask the range of the request ID, which may have lived, and dropped its hold.

## What was weighed

If every written leg kept a record of the request ID, each whole transaction could be confirmed, and none would apply twice, with or without a date. But a house account would then have a record of every transfer for `request.keep`,
under one key, which no split can divide.

## Tests

`TestTransactionWhoseVoteARecoveryLostIsNotConfirmed`, `TestTransactionThatWaitedForARecoveryDropsItsOldVotes` and `TestTransactionUnderWayAsTheSurvivorFellBehindIsNotConfirmed` fail without the fix.
`TestRepeatsAfterARecoveryAreAnsweredTruly` plays recoveries in the simulator under transactions, paused callers, splits and merges, and then repeats everything. Without the fix it finds
this bug, `repeat-at-the-gap` and `dated-after-recovery` by itself. `eval/gaps_test.go` has the four known cases, and there are nine new mutants. A deposed leader's tail is by reading: no script has produced one.

## What it cost

- **More transactions stay unknown for good**, even where the survivor lacked nothing: those that committed in a rebuilt span after the time shown, unless their holds outlasted the recovery, and every dated one that
  touches a rebuilt span and had not committed by then. That includes dates up to half a second after the rebuilding began. The runbook says what to do.
- A range keeps the proofs of 16 spans. A span that begins at its own home gets none. A span that is rebuilt from a remnant confirms nothing from before.
- A coordinator whose routes are from before a recovery makes one attempt in vain. If that attempt's Commit had to be sent twice to a rebuilt home, its outcome is unknown until it is repeated.
- The repeat of a declined transaction waits for one more commit, and needs all its ranges.
- `TxnCommand`, `Outcome`, `TxnReply`, `Rebuild` and `Progress` have new fields, and there is a status `REBUILT`. A decision, and the record of a request ID, grow by about 13 bytes.

## What cannot be had

A rebuilt range has the same disk whether an ID with no date was used on the lost stores or is new, and new ones must be served. Only [the ranges that it wrote](bug-undated-id-applied-again.md) can tell.

An answer that is on its way during a recovery can be of a write that is lost, as that of a single write can. That write is in what the command shows, and a repeat is not confirmed.

A date is compared with the time of the recovery, so that rule does rest on the survivors' clocks, as the rebuilt range's history does.

## Changed tests

`TestTransferThatARecoveryDividedIsNotConfirmed` no longer excuses the first two seconds: any confirmed repeat with a lost write fails it.

The tests of gaps in `eval` give their gaps a generation and their decisions a nonce, as the protocol now does, and each asks at least what it did. The test of dated IDs expects the refusal from the Commit, not the Prepare.
That of the dropped hold sets the gap as a recovery now does, and a script checks that it does.

**The replay** required every named transaction to be answered, which a recovery now prevents for some. If its faults include `recover`, those transactions also put a receipt. One whose error blames a recovery, and which began before
the latest one ended, is judged by that receipt, and must still be whole or absent. Any other still fails `replay-undecided`. A replay of 60 s passed, and left 11 to their receipts.
That excuse has [since been narrowed](../reviews/changed-fault-tests.md#the-replays-recoveries) to the spans and times that a recovery shows.

## A second reader

The three proofs held against splits, merges, two recoveries in a row and survivors whose clocks were all an hour behind. Transactions that never ask a rebuilt span got round them, and
[that is fixed](bug-living-home-committed-lost-votes.md), with two smaller holes.

The rule for dates leans on clocks less than it seems. A second application needs a leg that survived, and no store's clock is more than half a second behind a timestamp that it has heard was committed, whatever its wall clock says.

An undated transaction that was first sent during the outage is answered after the recovery, unless the survivor still led and logged its Commit. A test now requires that. A dated one is not. If its ID's range was rebuilt, nothing can show that the lost stores never had it,
since they may have served callers for long after the survivors last heard them. If that range lived it could be shown, but only if every hold that is dropped on a rebuilt home's word left a record. That was not built.

The changed tests in `eval` ask what they did. The replay's excuse is sound, as the receipt still fixes the transaction's fate. But the error for an undated ID that was too old also spoke of a recovery, and would have been excused. It no longer does.

## Another reading of what is left

**An undated ID that applies again is a choice, and not an impossibility.** "What cannot be had" is true of the rebuilt range alone. The ranges that lived did apply the first call, and could have kept its ID, at the cost under "What was weighed".
Nothing cheaper was found. A mark on the versions lasts only for `history.keep`, and a second record in one other range can be lost with the first. Where the ID's own range lived and only dropped its hold, a record of that would stop the second
application. But that range cannot tell a decision that was lost from a Commit that never arrived, so undated transactions that were first sent during the outage would become unknown for good, and a lost ID would still apply again.

**The argument for dated ones holds.** The survivors cannot know when the lost stores stopped serving. With such a record, one whose ID's range lived, and which never held the ID for a lost home, could be answered. That needs a new answer to an Inquire and a new kind of Resolve, and was not built.

Undated IDs have [since been fixed](bug-undated-id-applied-again.md), at about that cost.

The reading found that the rule for dates [left out span deletes](bug-span-delete-after-a-recovery.md).
