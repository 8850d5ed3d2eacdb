# A transaction with no request ID was refused for its reads

**Found by** an outside test of payments.

**How it showed.** 600 gets of 4,000 bytes each were refused as too much to keep with a request ID, though there was none. With values of 5,000 bytes they succeeded.

**The cause.** Values of up to 4 KiB come with the result, and counted towards the 2 MiB even where the client could have fetched them from the history.

**The fix.** That limit now holds only where the reads must be whole. Otherwise only counters come with a result that already has 1 MiB.

**The test.** `TestReadsThatNeedNotBeWholeHaveNoLimit`.
