# A repeat of a paid transaction was called invalid

**How it showed.** A transaction with a request ID had 1.2 MiB of values and 480 KB of keys, and scanned an empty span. It committed. The span then grew to 2 MB, and a repeat ended in
`ErrInvalid`, which means that nothing has changed (P26, P34).

**The cause.** Two fixes met. [One](f05-repeat-that-read.md) puts what a named transaction reads into its Commit, and drops that if the Commit would be too large to send. [The other](f55-request-ids-and-prefixes.md)
sends the keys a second time, which the first did not count.

**The fix.** They count towards the transaction's size. So whether it is too large depends only on the transaction, and is the same for each repeat.

**The test** is `TestRepeatOfALargeTransactionIsAnsweredThoughItsSpanHasGrown` in `client`, and the mutant is `scope-counts`.

**The cost.** The keys of a transaction with a request ID count twice towards its limit.

**A second reader** found nothing against the fix, by reading.
