# Over links of 100 ms, sessions were lost and scans starved

**Found by** [the attack on add locks](slow-add-locks-starve-claims.md), and traced with `TestNobodyStarves`.

**How it showed.** A coordinator kept losing its session with no fault, and a current scan of a busy counter took over a minute.

**The cause.** There were three. A reminder of a span's lock often crossed its Unlock, and the coordinator gave up its session for a lock that it did not know. A scan was refused after waiting 1 s, which ended its claim before the locks ahead of it had gone. And every lock was older than the 150 ms after which a leader reminds its holder.

**The fix.** A session is given up only at the second reminder of an unknown span. A call that waits for locks may wait for twice as long as they have lately been held. A leader's patience is four round trips, up to 1 s.
The simulator's reminders also ran out after 150 ms, though a real node waits 5 s more for one that answers its pings. The new test has them wait likewise.

**The test.** `TestNobodyStarves`.
