# A limited certificate's slow scan never got through

**Who found it.** It was left by [the fix for other callers](bug-starved-scans.md), as the known issue `starved-wide-scans`.

**How it showed.** A current scan whose seals took over a second failed every attempt beside writers, if its certificate only read or had a prefix.

**The cause.** Its fences lasted a second at most, however long it had waited, so that it could not hold up writers.

**The fix.** After 3 s it goes first like any other, but only where the leader has [saved](bug-limited-wide-scans.md) the 7 s that pay for the longest such wait. So its share of the range's time is still bounded.

**The cost.** Now and then a limited reader can keep a range's writers waiting for 2 s, where it was one. A scan that needs more than 2 s is still refused, since its caller may not lock.

**The test** is `TestLimitedScanGetsThroughThoughItsSealsTakeOverASecond`, which was the expected failure.
