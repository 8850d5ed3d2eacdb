# A request for progress was answered ahead of an acknowledged write

**Found by** the independent test of the clients.

**How it showed.** With two of three nodes paused for 4 s, a watcher that had just put its key asked for progress, and was answered before the event. A cache would then serve old data.

**The cause.** The stream gave a covering timestamp 3 s, dropped the error, and so waited for the revision 0. The stream's other requests waited too.

**The fix.** The target is sought beside the stream, for as long as that takes. While some range has no majority, the ranges of the watched spans are asked, and the others do not matter.

**The cost.** A request gets no answer while a watched range has no majority.

**The test.** `TestProgressWaitsForTheWatchedRangesAndNoOthers`.
