# After a salvage, a record answered for keys that another range had lost

**Found by** the independent test of the operator's tools, as `split-piece-says-deleted` and `old-record-says-applied`.

**How it showed.** A range split after a span delete with a request ID. Its right half was salvaged from a replica that had missed both. The repeat succeeded and the status was "applied", though those keys were back.
So was the status of a transfer that had been made at cluster version 2, and whose credit a salvage had lost.

**The cause.** Neither record lists the keys that its request changed. So it was answered by its own range, which was sound.

**The fix.** If a restore has brought such a record, it stands for every key that its request may have changed. The node asks those ranges, as it does for a transaction's keys, and the outcome is unknown if one doubts that time.

| the call | the keys that are asked about |
| --- | --- |
| the repeat of a span delete | those of each piece |
| its status | those of each piece, and all that follow the last, whose record lacks its end |
| the status of a transaction from before version 3 | all |

Only responses change, and only for records from before the cluster's restore.

**The cost.** Until such a record expires, its status needs all those ranges. It is "unknown" while any of them doubts its time, even if the request changed nothing there. A repeat is still exact.
The restored cluster must be at version 3, as a new one is.

**The test** is `TestNoRecordAnswersForKeysThatAnotherRangeMayHaveLost`.

**A lead that was no bug.** Five transactions that a salvage of three nodes of six had listed as `undecided` stayed unknown after `seam doubt clear`. R37 means them to: one may have committed, and a repeat would then make its surviving writes twice. The guide now says so.
