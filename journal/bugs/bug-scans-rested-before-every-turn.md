# A scan of crowded ranges rested before every turn

**Found by** the independent test of [the fix that brought it](bug-crowded-scans-and-transactions.md).

**How it showed.** With 100 scanners that had prefix certificates, beside 40 callers of transfers, the slowest scan took 5 s. Under kills and pauses it took 10 to 20 s, and some were refused.

**The cause.** A trace of each attempt showed that nearly all of a slow scan's time was rests. A turn cuts fences short, so 3 to 13% of the attempts failed, and each began again with a rest of up to a second.
Nor did its fences grow from one attempt to the next, as they do elsewhere, so it could use up all sixteen.

**The fix.** One rest counts for all of a scan's turns, since the writers have a part of each period anyway. After six attempts it takes no more turns, and asks for whole fences.

These are runs of that case for 20 s, on four cores, with the builds alternating.

| | before | after |
| --- | --- | --- |
| the slowest scan, in seconds | 1.7, 5.2 | 1.1, 1.4 |
| scans made | 8,050, 3,962 | 6,813, 5,182 |
| transfers made | 40,599, 41,174 | 40,211, 39,479 |

In one run of 30 s under kills and pauses, the slowest then took 3.8 s, beside a put of 2.3 s, and none was refused.

**The cost.** About twice as many attempts fail, and transfers lost 1 to 4%. In a run beside other work, the rests stayed at a second, and so did the median scan. A program must be rebuilt with the new Go client.

**The test** is `TestScanThatFitsInNoTurnRestsOnceAndGetsThrough`.
