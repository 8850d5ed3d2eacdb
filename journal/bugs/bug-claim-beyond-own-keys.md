# A waiter behind an overdue span claimed the whole span

**How it showed.** A transaction whose home was lost held a span for reading. A write of one key in it waited, as it must, and then kept younger transactions from reading any other key of the span,
even beyond its caller's prefix (P56). A second reader suspected it, and it was then shown in a test. It cost time and no data.

**The cause.** Behind an overdue hold, a request claims only what is held, so as to leave its other keys free (R33). It took the hold's keys for that, which may be more than its own.

**The fix.** It claims the keys that it has in common with the hold.

**The test** is `TestWaitingForAnOverdueSpanClaimsOnlyOnesOwnKeys`. The fix cost nothing, and no test was changed.
