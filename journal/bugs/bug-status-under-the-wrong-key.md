# A transfer's status was absent under one of its accounts

A review of request IDs noted it, and the independent check of clients' records showed it.

## How it showed

After a transfer, `RequestStatus` with the payer's key said `ABSENT`, which a caller takes for "not paid".

## The cause

A transaction's record lies under its ID, and a single write's under its key. The question looked in one place.

## The fix

If the key has no such ID, the client looks for a transaction with it. A transaction's record has a hash of each key that it names, and the question is refused if the key is among them.
A transfer and its fee may rightly share an ID, so the ID is still absent at any other key. If the record lists no keys, because it is older than this fix or its transaction names a span, the answer is "unknown".
If the record's range does not answer, the question fails.

A first fix refused for any transaction of that ID, and so refused the fee's question. A second looked in the key's history for a version of the transaction's timestamp. That said "absent" again once the
version had been collected (`old-transfer-is-absent`), for a key that the transaction had deleted, and whenever the look took over 2 s. The independent test of the clients showed the deleted key.

## A single write, without its key

A second reader confirmed that this has no fix. Both releases define a question with no key as one about a transaction. Take a cluster with an add under the ID x, and no transaction.
One program asks about its transfer x, whose fee the add was, and must be told "absent". Another means the add, and has left out its key. They send the same bytes to the same state, so they get the same answer.
To answer "unknown" to both would take "absent" from every program that asks as the guide says. To do so only if some key has the ID would mean searching all the records of every range.

A later look found that even that search would break the last release's contract. Its own test of the HTTP API asks about a single write's ID with no key, and requires "absent". A new state is ruled out likewise.
A further field that names what was searched would break nothing, but a program that trusts the state would not read it. A caller who repeats an absent request under its ID, as both guides say, does not pay twice.

All of that held the interface still. It [has since changed](../decisions/questions-and-positions.md): a question must name its kind, and `KeyRequestStatus` is gone.

## What it cost

An absent ID takes a second question, and needs the range in which a key spelled like the ID would lie. `KeyRequestStatus` does not. A transaction's record takes four more bytes for each key.

## The tests

`TestTransferIsNotCalledAbsentAtOneOfItsAccounts`, `TestOldTransferIsNotCalledAbsentAtOneOfItsAccounts`, `TestTransactionThatLeavesNoVersionIsNotCalledAbsentAtItsKey` and `TestIDIsNotAbsentAtAKeyWhileATransactionMayHaveIt`.
