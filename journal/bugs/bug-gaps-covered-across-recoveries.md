# A transaction that no recovery had touched was left unknown

## How it showed

A replay with nine recoveries in 90 s (seed 319788491), once it [held each unknown outcome to what the recoveries had shown](../reviews/changed-fault-tests.md#the-replays-recoveries).
Ten transactions had been acknowledged, and had committed before the time that the next recovery showed for any of their keys. Their repeats were told that a recovery may have undone them (P34, P49).
No answer was wrong.

## The cause

A range kept 16 gaps, and covered any more by widening one. It took the first two of its list. After a merge, that is the order of keys and not of recoveries,
so one gap got the time of an early recovery and the generation of the latest, and doubted every transaction in between. Two recoveries and a few merges were enough.

## The fix

A range keeps as many gaps as fit in 16 KiB, which is about 250 with short keys, and never fewer than 16. Beyond that, those of the oldest recoveries are covered first.

## The test

`TestTransactionBetweenRecoveriesIsConfirmedAfterMerges` fails without the fix, in both its cases. The replay passes with that seed.

## What it cost, and what is left

A range saves its gaps with every entry, so one that was merged from hundreds of rebuilt ones writes up to 16 KiB each time. No other range pays. A merge and a rebuild order the gaps differently, so this changes what they do when applied.

A range that has more than fit still doubts transactions that it need not, as [the guide](../decisions/design-details.md#when-something-fails) says. Any bound has that price, since a gap is never forgotten.
That is no wrong answer, and no lasting refusal: a gap doubts only attempts and dates from before its recovery, so a covered one refuses nothing that began after the latest. It takes a lost majority, and then some 250 rebuilt ranges in one.

## Changed tests

`TestMergedRangeLacksWhatAnyOfItsPartsLost` has keys of 1 KiB in place of one byte, so that its gaps still do not fit. It asks what it did.

## A second reader

This was read, and nothing was found. Covering only widens a gap's keys, times and generation, so it can cost an answer but cannot confirm a loss. The sort is stable and works on a copy, so replicas agree, and nothing that saves gaps bounds their number.
The older test has longer keys, so that it still reaches the covering, and demands the same.

`MayStayUnknown` is stricter than what it replaced in the replay, which excused any transaction from before a recovery whatever its keys. The storm now stops repeating an error that blames a recovery, but only in a run that has one,
and it holds each to the keys and times that were shown, and the outcome to a receipt.
