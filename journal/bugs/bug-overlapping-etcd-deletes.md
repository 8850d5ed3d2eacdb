# etcd deletes of spans that overlap went one at a time

**Found by** the independent test of [the fix that brought it](bug-etcd-delete-halves-a-txn.md). It is what [the fix for one prefix](bug-deletes-of-one-prefix.md) leaves.

**How it showed.** Deletes that could not share a transaction went at about 40 to 150 a second, where ef3e152a took thousands, so a crowd of them ran out of time.
Those are the deletes of different spans that overlap, of different certificates, or of one caller in a loop.

**The cause.** Each locks its span, so that it has one revision, and a span's lock served one transaction.

**The fix.** Transactions whose spans meet [share their locks and a batch](bug-crowded-scans-and-transactions.md#transactions-whose-spans-meet), some 64 at a time. Each delete is still atomic, with its own revision and count.

**The cost** of being atomic stays for one caller in a loop, since each of its deletes takes a transaction's three or four commits.

**The tests** are `TestDeletesWhoseSpansOverlapShareBatches` and `TestCrowdOfDeletesWhoseSpansOverlapIsServed`. The second was the expected failure, with 2,000 deletes in 5 s, and passed so. It now checks their counts, and no time.
