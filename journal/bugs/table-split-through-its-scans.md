# A small table was split until its scans were slow

**Who found it.** An outside test at the limits, which saw it once and had no script for it.

**How it showed.** A table of 400 rows had 1,500 current scans and 50 writes a second. It was split into as many as 39 ranges, and the scans' p99 went from 2 ms to 860.

**The cause.** A range splits by load at the median of its requests' keys, and a scan counted under its first key alone. So scans that begin in many places looked like a load that a split would divide.
But a scan that reaches across the new bound becomes two reads and a seal, which is about five times the work. Each half was then as hot as the whole had been, and split again.

**The fix.** A sample is now the span that a request covered. A range splits only at a key near the median that cuts through at most an eighth of the samples. At five times the cost, those add half as much work again, so each half still has a quarter less.

These are single runs of 18 s on five nodes, with the last 6 s measured. The two builds ran side by side.

| each scan reads | ranges before | after | p99 in ms before | after | the nodes' CPU in s before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 100 rows from a random one | 14 | 1 | 36 | 2.8 | 66 | 24 |
| 20 rows from a random one, by a limit | 6 | 4 | 5.0 | 4.9 | 33 | 30 |
| the whole table | 1 | 1 | 3.7 | 3.7 | 28 | 29 |

**The cost.** Such a table stays on one leader, whose processors bound its current scans. One that was split before does not merge again while its load lasts.

**The test** is `TestHotRangeIsNotSplitThroughItsScans`, and the mutant is `split-through-scans`.
