# A scan waited at one range's bar while it fenced the others

**How it showed.** In `wide`, on four cores that its 27 nodes saturated, current scans ended with "its writers have waited long for other fences". In the first 44 s, 125 of 336 succeeded,
where 221 of 376 had before the recent fixes.

**The cause.** Since F59 a range whose writers are owed time takes no fence, and the fence waited for that. Its scan's other fences stayed up meanwhile, so their writers waited for up to a second,
and those ranges were barred for the next scan.

**The fix.** A scan waits for the bar at its first visit, while it has fenced nothing. A fence that still meets a bar is answered at once and holds nothing back, which costs its scan an attempt at most.
No answer depends on a fence. With that, 168 of 367 succeeded. Each figure is of one run, so the rest of the gap is neither shown to be real nor explained.

**The test** is the script `scan_waits_unfenced_for_writers`.

**What is left.** `wide` at its full size fails `sufficient` on four cores, with this fix or without: 2 of 46 current counts succeeded in the first 44 s. At 59bf68e it was 6 of 50 on the same cores,
which is as far short of the demand. So four cores cannot judge it, and it needs a run on eight or more.

**A second reader** found nothing, by reading. It changed no existing test. A fence that is answered and not taken is like one that has lapsed, and the script shows that the seal then says "changed".
