# After a rolling drain, a client never spread to most nodes again

**Found by** an outside test of many nodes.

**How it showed.** Twelve nodes coordinated. Each was drained for a moment, and three or four coordinated from then on.

**The cause.** The client passed over a node that had said that it was draining or slow. Only an answer clears that, and it was sent nothing.

**The fix.** It pings such a node now and then, as it does for reads.

**The test.** `TestClientSpreadsOverAsManyAsItIsToldAndForgetsNone`.
