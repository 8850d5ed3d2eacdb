# At three times the peak, reads crowded out writes

**Who found it.** [The seventeenth check of the promises](../runs/promise-checks.md#the-seventeenth-check).

**How it showed.** `overload` served 105% of the peak, but only 55% of its writes.

**The cause.** While a client holds writes back, its reads keep a window of 256. That bounds how many are open, and not their rate. A read needs no commit, so its window turns over far more often.

**The fix.** That window shrinks to 32 while the node has lately answered more than three reads for each write. It does not if the writes hardly move, since they then wait for something else.

These are shares of the peak and of its writes, with that seed, on seven cores of a busy machine. The peak itself varied by a third, and the 55% did not come again.

| before | after | shrinking the window by degrees, which was not kept |
| --- | --- | --- |
| 141; 112%. 139; 76%. | 121; 93%. 82; 71%. 86; 93%, but beside a build, so that the driver lagged and the run failed. | 96; 70%. |

So the writes now keep up better with the total. The scenario can still come near its 70% if the core is slower in the flood than at the peak.

**The cost.** A client that overloads a node with writes gets fewer of its own reads. The share is kept by the Go client, so one client's reads do not yield to another's writes.

**The test** is `TestQuickReadsLeaveHeldWritesTheirShare`, in which there were 13 reads for each write.
