# After a salvage, a busy key's request IDs lost their answers

**Found by** the independent test of the operator's tools.

**How it showed.** A salvage lost nothing, and the doubt was cleared. Of 9,329 dated repeats, 150 got `ErrForgotten` for good, though their records had survived. Nothing was paid twice.

**The cause.** Their key had spilled, so the records lay in other ranges. The key's range judged an ID that it lacked by its own doubt and thresholds, before it would send the caller there.

**The fix.** A client that is told "forgotten" for a single write asks for the record of its spilled form. Only if that exists does it send the transaction, which repeats the answer unless the key may have lost the write.
To have the range send the caller on at once would be wrong: the other range might apply an ID whose record was lost in this one.

**The cost.** One more question for each forgotten write. A Go program must be rebuilt to ask it. `RequestStatus` with the key still says "unknown".

**The test.** `TestSpilledRequestKeepsItsAnswerThroughADoubt`.
