# A long queue of spans stopped the coordinator

**Found by** the independent test of the core. [An earlier fix](bug-span-deletes-starved.md) had brought it, and it was in no release.

**How it showed.** 500 callers each deleted 100 spans of their own, beside transfers into those spans. Unrelated transfers failed after 20 s.

**The cause.** `alternate` gathered the waiting spans one at a time, and copied all the earlier ones for each. One pass copied 56 GiB.

**The fix.** It gathers them in a pile of covers that double in size, as the claims now do too. Who goes first is unchanged. The slowest unrelated transfer then took 0.8 s, as before that earlier fix.

**The cost.** A lookup searches a few covers in place of one.

**The test** is `TestPassOverAQueueOfSpansIsNotQuadratic`.
