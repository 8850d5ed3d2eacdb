# Three calls of one certificate stopped all other transactions

**Who found it.** The independent test of the guards and limits.

**How it showed.** A certificate with a prefix had three legal transactions under way, each with two values of 1 MiB and 1,000 conditions on a span of 300,000 keys. Another's small transfers took over 3 s, or failed as overloaded.

**The cause.** A coordinator admits transactions until they weigh about 2 MiB, and stops counting those that have lingered. One that waited behind another's claim was counted as new in every round, so it kept all the room.
The queue's turns by certificate apply only while there is room.

**The fix.** Each thing that a coordinator has a bounded supply of now has a part for every certificate.

| what | before | now |
| --- | --- | --- |
| room in a round | whoever came first | A certificate may always have a sixteenth. One that waits behind a claim counts as lingering. |
| claims of spans | 32 in all | 32 for each certificate |
| values that are held | past 32 MiB, only the oldest transaction's | Those of up to 256 bytes are always read. |
| time for the pages of spans | up to 8,192 keys times 1,024 conditions, for each | about a million of those, for all that are under way |

In the case, 163 transfers were then served beside 168 puts, and the slowest took 20 ms. Pages of 65,536 were tried first. They made the heavy transactions so slow that three of four ran out of time.

A batch also counted only the ends of a span's pieces, and now counts their starts too.

**A second way.** The independent test of this fix sent 200 transactions of 100 small spans each, and stopped all others again. Every round compared each one that waited with each claim, leg by leg, so a round took seconds.
A transaction's spans, and the claims so far, are now sorted lists that are searched (`cover.go`).

**The tests.** `TestTransactionsThatWaitHoldBackOnlyTheirOwnCallers` and `TestWhateverIsDecidedFitsInARequest` succeed the two that were deleted when transactions were batched. `TestSpanWithManyChecksIsReadInSmallPages` has the pages.
