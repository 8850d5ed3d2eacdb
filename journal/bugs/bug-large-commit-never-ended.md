# A transaction near several limits ended its session again and again

**Found by** an outside test of payments.

**How it showed.** It had 255 lines with keys of 4 KiB, two large puts and 2 MiB of reads. It got "outcome unknown" after 15 s, and cost its coordinator 80 sessions.

**The cause.** A computed key is in a Commit three times, which took this one past the 8 MiB that a range accepts. The size was tested only for transactions with spans, and the refusal looked like a lost session.

**The fix.** The coordinator measures the parts of any large batch before it sends them. It refuses the transaction as invalid, and releases its locks. The manual names the limit.

**The test.** `TestCommitThatNoRangeWouldTakeIsRefused`.
