# A watch that started by the clock could miss a write

**Found by** the review of [the fix that brought it](bug-watch-behind-a-lost-range.md).

**How it showed.** On a fake feed, a range served out of the node's reach with its time a minute behind. A watch with no start was confirmed, and never got the write that followed.

**The cause.** After 5 s of silence the node's clock stood in for the range's word. Only a range knows where its next write will commit.

**The fix.** No watch starts by a clock. It waits 15 s for its ranges, and is otherwise cancelled as "compacted". Its confirmation has the revision -2, so a client that loses the stream before the
cancellation, and resumes at that or one more, is told the same. A watch that has queued behind those of a lost range gets a second of its own, so that it is not cancelled for them.

To start at a surviving replica's resolved timestamp would miss nothing, but would give writes from before the call, and there may be no survivor within reach.

**The cost.** A watch that is opened during an outage of over 15 s must be opened again.

**The tests.** `TestWatchOfASilentRangeGetsEveryWriteAfterItsConfirmation`, `TestNewWatchWaitsOutAShortSilence` and `TestWatchOfAHealthyRangeStartsBehindManyOfALostOne`.
