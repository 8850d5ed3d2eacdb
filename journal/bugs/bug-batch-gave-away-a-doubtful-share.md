# After a pause, a batch gave up on a transaction that had applied

**Found by** `TestLimitsAreCheckedBeforeTheChange`, in a process that was stopped at random moments.

**How it showed.** A node was paused for 2.5 s during a batch of 12 transactions that each read 1 MiB. In 18 of 52 batches, one ended with an unknown outcome, though the node was well again. No answer was wrong.

**The cause.** It came with [an earlier fix](bug-lost-range-takes-the-room.md). A transaction that had been in doubt for a second left its room, and with that its share of the 8 MiB that a batch may read.
The others took the share. Once one of them had been refused, so was it, and it could not ask for its answer.

**The fix** is in `publicapi/rooms.go`. One that may have applied gives back only its memory. It keeps its share, and no other's refusal counts for it. Then 0 of 67 batches had an unknown outcome.
A single write that returns a previous value shares with no other.

**The cost.** While five of a batch are in doubt, its later transactions that read are refused as overloaded. Other calls are not held up.

**The test** is `TestTransactionThatMayHaveAppliedKeepsItsShareOfABatch`.
