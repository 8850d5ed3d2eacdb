# Spans that ended in a lost range held up its healthy neighbor

**Found by** the independent test of the core. ef3e152a has it too.

**How it showed.** A hundred callers deleted a span that began in a healthy range and ended in one with no majority. Another client's transactions on the healthy part made 9 calls in 55 s, and one failed after 20 s.

**The cause.** A transaction was sent back to wait in its client only if a leg began in a silent range. These stayed, and each in turn claimed the whole span.

**The fix.** It is sent back if a leg meets such a range anywhere, also once it has been admitted, while it has no locks. The same case then made 1,784 calls, of which the slowest took a second.

**The cost.** None is known.

**The test** is `TestSpansThatEndInASilentRangeLeaveTheirStartToOthers`.
