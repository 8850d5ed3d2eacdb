# A transaction with no request ID is held to the bound for those that have one

**Who found it.** The independent test of the core.

**How it showed.** Over HTTP, a transaction with 2.4 MiB of puts and 1.5 MiB of reads was refused as reading too much. It had no request ID, and was within both of its limits. Nothing was changed.

**The cause.** The client makes up an ID for any transaction that writes, so that it can be sent again. Its record has the reads, and had to fit in a Commit of 4 MiB beside the puts.

**The fix.** Only the client held a request to 4 MiB. Nodes take 8 MiB, and so do those of ef3e152a. The client now sends that much, and the bound on a transaction together with its reads is gone, with or without an ID.
The largest Commit has 3.1 MiB of writes, 2 MiB of reads, 2 MiB of values that it keeps, and 0.5 MiB of keys in its record. One with spans is checked, as before.

That also settles a lead. A Commit of over 4 MiB could go only to a home on its own node, and would have been refused by the node's client once the leader had moved. Both ways now have the same limit.

**The cost.** One entry of the log can be twice as large as before.

**The tests** are `TestLargeTransactionWithNoRequestIDMayReadItsShare`, `TestTransactionMayBeAtAllItsLimitsAtOnce` and `TestLargestCommitReachesAHomeThatAnotherNodeLeads`.
