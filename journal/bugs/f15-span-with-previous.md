# A deleted span was said to have been empty

**How it showed.** `Txn.DeleteSpan` with `WithPrevious` deleted its keys, and returned none (P32).

**The cause.** The client fetched the items of a span only for a step that reads. For a delete the option was accepted, and ignored.

**The fix.** The coordinator marks every step whose value was wanted and did not come, and the client fetches just those. With a request ID the
items [come with the votes](f05-repeat-that-read.md).

**The test** is `TestDeleteSpanWithPreviousReturnsWhatItDeleted` in `client`, and the mutant is `span-previous`.

**The cost.** Such a delete now takes a scan, as was meant.

## A second reader

The paths with and without a request ID were read, and nothing was found.
