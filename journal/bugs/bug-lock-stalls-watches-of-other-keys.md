# A lock held up the watches of other keys

**Found by** the independent test of the clients.

**How it showed.** A key stayed locked while its transaction had a lost range as its home. An etcd watch of another key in the same healthy range got nothing, although a feed of that key did.

**The cause.** Beyond 32 spans, the watches of one range share a feed of the whole range, which cannot pass a lock.

**The fix.** A reader that has stood still for 2 s lists the locks of its span. The watches that meet no old lock then share feeds of the gaps between those (`etcdapi/watchstall.go`). A feed for each watch would have taken too much memory.

**The cost.** Such a watch is up to 4 s late, once.

**The test** is `TestLockHoldsUpNoWatchOfOtherKeysThatSharesItsFeed`.
