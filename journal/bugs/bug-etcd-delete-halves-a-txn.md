# A read found half of what an etcd `DeleteRange` deleted

**Found by** the independent test of the clients.

**How it showed.** A `Txn` put four keys in several ranges, and a `DeleteRange` took their prefix. Of 593 current reads, 135 had one to three keys. On one range, and in etcd, none did. So a program changed its meaning as its data grew.

**The cause.** Without `prev_kv`, the span was deleted range by range, as the manual said.

**The fix.** It is one transaction, as `seam del-range` is. Both go range by range only beyond 1,000 ranges, or if the ranges' bounds do not fit in a commit.

**The cost.** The delete locks its span for a moment, and deletes nothing while one of its ranges is unavailable.
Deletes of spans that overlap go one at a time. The independent test of this fix got 45 to 150 a second on one prefix, where ef3e152a took 1,700 to 20,000, and with 1,000 callers at once some got `Unavailable` after 15 s.
Deletes of the same span [now share transactions](bug-deletes-of-one-prefix.md).

**The test.** `TestDeleteOfSeveralRangesIsOneRevision`.
