# Transactions spoiled every slow current scan

**How it showed.** With transactions in batches, `wide` had 3 current counts through each API, where 16a4e62d had 26 and 18 on as many starved cores (P14, P35). It cost time and no data.

**The cause.** A transaction passed a fence after 250 ms, and a seal fails on a lock. So no attempt that took longer could succeed beside transactions.
That is [the bug of the brief fences](bug-wide-counts.md) again, by another way. Its test had only plain writes.

**The fix.** A transaction waits as long as a fence may hold a write, which is a second.

These are runs of `wide` with 12 nodes for 45 s, and seed 878089635. The two of a row ran at the same time on the same four cores.

| counts that succeeded at 250 ms | at | those that succeeded then | Go transfers, before and after |
| --- | --- | --- | --- |
| 4 of 54 | 2 s | 15 of 62 | 180, 184 |
| 4 of 49 | 1 s | 15 of 59 | 199, 189 |

All four failed `sufficient`, which asks for 50 of each in two minutes.

**The cost.** Behind a scan that has stalled, a transaction waits for a second, as a write does.

**The test** is `TestSlowScanGetsThroughTransactions`, whose scan failed all 16 attempts without the fix. The mutant is `insists-early`.

**What is left.** Wide current scans still do worse than before batches. Side by side on eight shared cores, that shorter `wide` had 22 counts of 59 with this fix, and 62 of 80 at 16a4e62d.
The full one had 13 of 127. The cause was not found. Two guesses are that a transaction's second is not counted afresh for each fence, and that a fence no longer has a dead coordinator's locks recovered at once.
