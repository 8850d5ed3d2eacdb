# The simulator's audit blamed a merge that a later leader had replaced

**How it showed.** Seed 7004001093 failed at 59e2786a: B had logged a merge whose right range was not frozen on its disk.

**The cause** was in the audit. B logged the merge's Commit as leader in term 4, and no other replica got it. C won term 5 with a log that ended before that entry, committed others in its place, and aborted the merge.
The right range then thawed on all three. B was cut off from C, so the dead entry was still in its log. It could never apply, so R9 held.

**The fix.** The audit passes over a logged merge if a leader has committed an entry of a later term at that index. The seed passes at 59e2786a with that change alone, and is among the regressions.

## Changed tests

That is the audit's only new exception. A merge that can still be committed needs its frozen range on the disk, as before.
