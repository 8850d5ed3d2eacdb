# The simulator's audit blamed a merge that a later leader had replaced

**How it showed.** Seed 7004001093 failed at 59e2786a: B had logged a merge whose right range was not frozen on its disk.

**The cause** was in the audit. B logged the merge's Commit as leader in term 4, and no other replica got it. C won term 5 with a log that ended before that entry, committed others in its place, and aborted the merge.
The right range then thawed on all three. B was cut off from C, so the dead entry was still in its log. It could never apply, so R9 held.

**The fix.** The audit passes over a logged merge if a leader has committed an entry of a later term at that index. The seed passes at 59e2786a with that change alone, and is among the regressions.

## Changed tests

That is the audit's only new exception. A merge that can still be committed needs its frozen range on the disk, as before.

## A second reader

The alarm was false. A replay of the seed shows that C won term 5 with a log that ended at 7, that B's entries 8 to 14 of term 4 reached nobody, and that the Abort was committed at 19 before any Thaw was sent.

The rest is by reading. The exception needs an index that a leader has called committed, and a later term in that leader's own entry there, so it never covers an entry that can still apply. Where the audit has not seen that entry sent, it complains as before.
A restart applies only committed entries. A recovery's replay merges nothing: it takes the right range's thresholds if that range is there, and whatever lies behind a dead entry was never acknowledged.
Until it is overwritten, the entry can make that store refuse to rebuild the right range alone, which costs only time.
