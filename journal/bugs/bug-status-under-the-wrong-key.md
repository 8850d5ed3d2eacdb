# A transfer's status was absent under one of its accounts

A review of request IDs noted it, and the independent check of clients' records showed it.

## How it showed

After a transfer, `RequestStatus` with the payer's key said `ABSENT`, which a caller takes for "not paid".

## The cause

A transaction's record lies under its ID, and a single write's under its key. The question looked in one place.

## The fix

If the key has no such ID, the client looks for a transaction with it, and refuses the question if the key has a version of that transaction's timestamp. Once that version has been collected, the answer is `ABSENT` again.
That is open, as `old-transfer-is-absent`, and `TestOldTransferIsNotCalledAbsentAtOneOfItsAccounts` shows it. A fix needs the transaction's record to name its keys.
A first fix refused for any transaction of that ID. But a transfer and its fee may rightly share one, and the fee's question was then refused. It gives that look two seconds, since the question as it was asked has its answer.

The other way round cannot be done: an add's ID is unique only for its key, so without the key there are as many answers as keys, in every range. `ABSENT` without a key is defined as "no transaction".

## What it cost

An absent ID takes a second question.

## The test

`TestTransferIsNotCalledAbsentAtOneOfItsAccounts`.
