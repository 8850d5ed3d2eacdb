# A single write and a transaction were refused differently

A review of the design found it.

## How it showed

An overflow or a value that is no counter was `INVALID` for an add and a decline for a transfer. `INVALID` promises that nothing changed, but it used up the request ID. A reused ID had two errors as well.
A chain of 40 mutations was valid until its key spilled. A date far ahead was refused at once for one, and retried for 15 s for the other.

## The cause

A range evaluates a single write, and a coordinator a transaction, each with limits and errors of its own. A write that has spilled passes from the first to the second.

## The fix

`api/seampb/writes.go` has the limits and the reasons of both. A transaction may nest as deep as a chain is long, and is no longer charged for the values that no commit carries.
A write with an ID that could not be made as a transaction is refused from the start. The client ends any request whose date a node finds ahead, if it is over a minute ahead. It first asks for a write's record, since the test of this fix found the repeat of a payment called invalid (`TestRepeatThatIsDatedAheadGetsTheFirstAnswer`). One table turns errors into codes and back.

## What it cost

Over HTTP, an add that cannot be done is 422 where it was 400. In Go it is still an `ErrInvalid`, and now also `ErrOverflow` or `ErrNotCounter`.

## The test

`TestRandomWritesGetTheSameAnswersAsTransactions` runs 5,000 random chains both ways, and compares the answers, the keys and the statuses. See also `TestLargestWritesGetTheSameAnswersAsTransactions` and `TestAddAndTransferAreDeclinedAlike`.
