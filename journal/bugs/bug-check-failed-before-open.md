# `seam check` reported a problem in a salvaged cluster that was not yet open

**Found by** the independent test of the operator's tools.

**How it showed.** It waited 15 s, and then said that the ranges serve only administrators. Beside that, a restore of a prefix from a salvage said "no key began with" of a span that was lost.

**The cause.** The check's reads were not marked as an administrator's. The restore of a prefix did not look at the spans' doubt.

**The fix.** They are marked. A prefix in a doubtful span gets a warning, or an error that says so if it has no keys.

**The cost.** None.

**The test.** `TestRestoreOfASalvage`.
