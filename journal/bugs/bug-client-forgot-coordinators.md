# After a rolling drain, a client never spread to most nodes again

**Found by** an outside test of many nodes.

**How it showed.** Twelve nodes coordinated. Each was drained for a moment, and three or four coordinated from then on.

**The cause.** The client passed over a node that had said that it was draining or slow. Only an answer clears that, and it was sent nothing.

**The fix.** It pings such a node now and then, as it does for reads.

**The test.** `TestClientSpreadsOverAsManyAsItIsToldAndForgetsNone`.

**The outside test no longer gets that far.** It needs eleven of twelve nodes to coordinate 4,000 transfers a second over links of 20 ms, and [only as many as gain](../decisions/how-many-coordinators.md) now do.
One carried that load with a median of 400 ms, on 1.1 cores. Forced to by `txn.spread-from=1`, twelve took 510 to 630 ms, on 1.8. That was one run each, on a crowded machine.
