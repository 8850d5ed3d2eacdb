# RequestStatus called a write that paid declined, and gave a decline no time

The independent test of transactions and request IDs found it.

## How it showed

A `Mutate` took its second branch and added 70, and its status was `DECLINED`. An add that overflowed was `DECLINED` at timestamp 0.

## The cause

The record had only how many mutations were skipped, and not whether one then ran. An answer with an error was recorded before it was given its timestamp.

## The fix

The record says whether a later mutation ran, and has the timestamp and the reason of a decline. That is a new result of an entry, so the leader marks entries as `strict` from cluster version 3 on.
For an older record, the key's version at the record's timestamp shows that a mutation ran, for as long as that version is kept. A write that has spilled has the same in its transaction's outcome.
At first every transaction had it, and the test of this fix found a failed payment `APPLIED` because its `Otherwise` nested a block (`TestFailedConditionIsDeclinedWhateverItsOtherwiseNests`).

A transaction whose condition failed stays `DECLINED` if its `Else` legs wrote, since that is the answer that its caller got, and `APPLIED` would say that the payment was made.

## What it cost

A few bytes in such records.

## The test

`TestRandomWritesGetTheSameAnswersAsTransactions` and `TestEntryFromBeforeStrictRecordsNothingNew`, with their mutants.
