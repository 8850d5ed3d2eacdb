# A slow archival began its first part again for ever

**Found by** an outside test of the operator's tools.

**How it showed.** With a `--rate` at which one part took longer to read than the history lasts, no file was written and no key deleted.

**The cause.** When its snapshot became too old, a run threw away the part that it was reading.

**The fix.** It keeps the part, and goes on from the next key at a later snapshot, without waiting for its rate again. So it ends at any rate.

**The test** is `TestRunSlowerThanTheHistoryEnds`.
