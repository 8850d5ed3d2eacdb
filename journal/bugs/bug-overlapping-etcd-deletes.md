# etcd deletes of spans that overlap go one at a time

This bug is open.

**Found by** the independent test of [the fix that brought it](bug-etcd-delete-halves-a-txn.md). It is what [the fix for one prefix](bug-deletes-of-one-prefix.md) leaves.

**How it shows.** Deletes that cannot share a transaction go at about 40 to 150 a second, where ef3e152a took thousands, so a crowd of them runs out of time.
Those are the deletes of different spans that overlap, of different certificates, or of one caller in a loop.

**The cause.** Each locks its span, so that it has one revision.

Two fixes have not been built. A span within one range needs no transaction, but the range must then refuse the whole delete if it has split meanwhile, and today it deletes its part.
A span that a current read finds empty needs no write, but the call would then be missing from the audit trail.

**The test** is `TestCrowdOfDeletesWhoseSpansOverlapIsServed`, which is expected to fail.
