# A transaction with no request ID is held to the bound for those that have one

This bug is open.

**Who found it.** The independent test of the core.

**How it showed.** Over HTTP, a transaction with 2.4 MiB of puts and 1.5 MiB of reads was refused as reading too much. It had no request ID, and was within both of its limits. Nothing was changed.

**The cause.** The client makes up an ID for any transaction that writes, so that it can be sent again. Its record has the reads, and must fit in the Commit of 4 MiB beside the puts.

**No fix was tried.** It needs a larger Commit, or such a transaction must give up being repeated.

**The test** is the expected failure `TestLargeTransactionWithNoRequestIDMayReadItsShare`.
