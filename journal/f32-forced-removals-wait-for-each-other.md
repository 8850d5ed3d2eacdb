# Two forced removals waited for each other

**How it showed.** The power failed while a machine was being refilled, and its disk was emptied again. The range named both its lost stores, one as a voter and one as a learner, and `seam node remove --force` refused each because of the other (P48).

**The cause.** The command refused whenever the learner's promotion *might* be in the log, since that could leave two lost voters. A range that runs soon drops the learner, but this one could not run.

**The fix.** The command looks. If the range is waiting, and no replica that answers has a further change of members in its log, then no promotion is committed or can be.

**The test.** `TestForcedRemovalsEndTheWaitAfterAPowerCutDuringARefill`.

**What it cost.** Nothing. If the power fails in the moment between logging a promotion and committing it, the command still refuses, and it takes `seam range recover`.
