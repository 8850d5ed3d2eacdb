# The simulator's audit blamed a request for votes that a leader had overtaken

**How it showed.** Seed 7001100048 failed at c8340f4: A asked for votes in term 9 with a log of 125 entries, and its disk had 123.

**The cause** was in the audit, and not in the product. A's request waited for a slow log. Meanwhile C won term 9 and replaced A's last entries, and both changes were synced before the request left.
That is harmless: A had given up its campaign, and the term had its leader. The audit allows for just this, but learnt of leaders from a watch that is off in a cluster which begins with fewer than three nodes.

**The fix.** The audit notes for itself in which terms a leader has sent entries. The seed passes at c8340f4 with that change alone, and is among the regressions.

## Changed tests

The audit's exception now holds in young clusters, and under an operator's mistakes, as it did in all others. There it is slightly narrower than before, since a leader must have sent entries, and not just a heartbeat.
