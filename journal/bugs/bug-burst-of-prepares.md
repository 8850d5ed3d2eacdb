# One burst of Prepares stopped a store

**How it showed.** A client that was limited to a prefix sent Prepares of 129 legs that only read, a few hundred at a time. The node answered none of them in ten seconds, refused all other writes, and said that its disk did not answer (P45, P56).
It was shown on one node of 512 MiB. The work is that of applying the log, so every replica of the range has it to do.

**The cause.** The limits on holds saw only those that had been applied, so a whole burst got in, as far as the budget for requests went. That is over 100,000 holds on the smallest node.
Each leg is compared with every hold on its keys and every held span, so the work grew with the square of that. Each hold also has its own copy of its home key, which nobody was charged for.

**The fix.** A replica counts, for each certificate, the comparisons that its waiting calls may take, with the holds that they are about to add (`replica/holdwork.go`). Beyond a fraction of a second's worth, that caller is refused as overload, and the others are served.

**The tests** are `TestBurstOfPreparesCannotPassTheLimitsOnHolds`, `TestCallsThatMeetManyHoldsAreBoundedByCertificate` and `TestWaitingReadsCountAgainstTheHoldsThatTheirCallerAdds`. Under the same attack, another client's put took 31 ms, and 460 ms if the legs were spans.

**The cost.** One certificate can have about 5,000 legs of Prepares on their way in one range, and fewer beside many Commits or on a key that many hold. While a range has holds, each write takes one more search of them. Nothing stored or sent has changed.

**What was left.** Such a client could still keep another's put waiting for seconds, and the etcd callers of one node counted as one certificate at another. [Both are fixed](bug-processor-shares.md).

## A second reader

The bound [refused the Commits that honest Prepares were waiting for](bug-prepares-kept-commits-out.md), which is fixed. In the simulator it cost 10,000 transfers at once nothing, and 800 transactions of 120 keys took 1.5 s for 0.6.
By reading, a Resolve, an Inquire and a Close are never refused, a refusal comes only before a call is proposed or after it has come to nothing, and no charge can leak, since the calls are counted afresh.
