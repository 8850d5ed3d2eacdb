# A salvage could list a hole where parity had left none

**Who found it.** Repeats of the new tests on crowded cores.

**How it showed.** `TestOneBadPageOfATableCostsASalvageNothing` failed in 46 runs of 400. A table's footer was bad, and the search for holes gave a tiny one at the start of its span.
It was not seen on a real node, which is asked for its holes long after it opens. A salvage would have listed that span, and dropped any key in it.

**The cause.** Pebble opens tables in the background as it starts, before the store knows that it has ended and has its pages rebuilt.
A reader that comes during such an opening shares its result. So the search could get a failure that was already out of date.

**The fix.** `RebuildPages` opens each table, and so waits for such an opening to end. That stops at a table which parity cannot rebuild, so a hole also begins only where a second read fails.
The remains of a store rebuild pages from their start, so they never had the bug.

**The cost** is one more opening of each table in an ended store, and one more read for each hole.

**The test** is `TestFailureFromBeforePagesWereRebuiltLeavesNoHole`. With the second read alone, the first test passed 600 runs of 600.
