# Two lines of one account had the same commit time

**Found by** [the attack on add locks](../reviews/attack-on-add-locks.md), before any release had them.

**How it showed.** Three coordinators each added to one account, and wrote a line whose key had the commit time and then some text of its own. In the 14th round two lines had the same time.
The manual says that they never do, so a reader that resumes after the last line's time would skip one.

**The cause.** The add was quiet, so each session had an add lock, and chose its time without knowing of the others. The design had ruled that out, and the code had not.

**The fix.** No add is quiet in a transaction with the commit time in a key.

**The test.** `TestLinesOfOneAccountNeverShareACommitTime`.
