# The simulator's audit blamed a request for votes that a leader had overtaken

**How it showed.** Seed 7001100048 failed at c8340f4: A asked for votes in term 9 with a log of 125 entries, and its disk had 123.

**The cause** was in the audit, and not in the product. A's request waited for a slow log. Meanwhile C won term 9 and replaced A's last entries, and both changes were synced before the request left.
That is harmless: A had given up its campaign, and the term had its leader. The audit allows for just this, but learnt of leaders from a watch that is off in a cluster which begins with fewer than three nodes.

**The fix.** The audit notes for itself in which terms a leader has sent entries. The seed passes at c8340f4 with that change alone, and is among the regressions.

## Changed tests

The audit's exception now holds in young clusters, and under an operator's mistakes, as it did in all others. There it is slightly narrower than before, since a leader must have sent entries, and not just a heartbeat.

## A second reader

The alarm was false. The trace shows that C won term 9 with B's vote, and sent A its entry 123 twice before A's request left. A request for votes in a term that has a leader can elect nobody.

The change was looser than it had to be under an operator's mistakes, where a leader of another cluster with the same range and term would have excused a request. The audit now excuses one only if
the term's leader has sent an append to that very store, which is stricter than it ever was. The seed still passes, and the four mutants of R34 are caught.
