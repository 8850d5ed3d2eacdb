# A transaction with a span starved beside add locks

**Found by** an outside test of payments.

**How it showed.** Beside spread payments and over links of 1 ms, a transaction that scanned two fee accounts failed after 15 s.

**The cause.** At each refusal it let go of its claim, so its own session's payments locked keys in the span. The range took such a grant for the span's turn, and deleted its place in line.

**The fix.** By [one rule of fairness](../decisions/fairness.md), it keeps its claim while it is in line, and a place belongs to one kind of Lock.

**The test.** `TestNobodyStarves` and `TestSpanKeepsItsPlaceThoughItsSessionGetsAKeyInIt`.
