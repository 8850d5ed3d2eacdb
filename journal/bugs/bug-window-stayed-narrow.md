# Over long links, transfers kept failing on idle nodes

**Found by** an outside test of load that outlasts its cause.

**How it showed.** With nodes 50 ms apart, a client was cut off for 6 s. A fifth of its transfers were still failing 25 to 50 s later.

**The cause.** After a refusal, the window held 512 and a quarter of a second of transactions. Each took a second there, so that carried under half of the load. The window then opened at once, the backlog was refused, and it closed again.

**The fix.** The narrow window also holds as many as are answered in the time that a transaction takes when it does not queue. So it grows by itself to what the coordinator carries.

**The test.** `TestNarrowWindowHoldsWhatSlowTransactionsNeed`.
