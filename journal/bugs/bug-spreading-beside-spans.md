# Over long links, trials of more coordinators failed payments beside spans

**Found by** an outside test of [the new way of spreading](../decisions/how-many-coordinators.md).

**How it showed.** Five nodes were 25 ms apart, with 5,000 payments a second and three callers who scanned the fee accounts. In four runs of seven, 800 to 17,000 payments failed. With one coordinator none did.

**The cause.** Over long links a coordinator that keeps up has batches of 400 all the time, so the trials never ended. During each, a span had to wait in line for every coordinator, and held the payments back meanwhile. Catching up on that looked like a gain.

**The fix.** Large batches count only if each coordinator decides over 6,000 transactions a second, or its rounds are nearly full, or it refuses some. None is tried while a quarter of the transactions wait behind spans.
A slightly higher rate is no gain if the latency has doubled. In two runs nothing was tried and nothing failed, and the longest payment took 2.3 and 3.8 s.

**The cost.** Many slow machines stop at fewer coordinators than might gain. That was not measured.

**The test.** `TestNoMoreCoordinatorsAreTriedForABacklogOrASlowRange`.
