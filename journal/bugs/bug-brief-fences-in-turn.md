# A slow scan could fail on every attempt

**How it showed.** In the simulator, one of two busy ranges had lately kept its writers waiting for a second. A scan of both that took 800 ms from its fences to its seals then failed all sixteen attempts, over 33 s, with no
further fault (P35). Before [fences were made brief after a long wait](bug-wide-scans-after-a-stall.md), it got through in under 5 s.

**The cause.** The first range cut the scan's fence short, which spoiled the attempt. In the second range that same attempt was a long wait, so it cut the next one short, while the first took a long wait again. They took turns for good.

**The fix.** A scan tells each range, at its first visit, how long the shorter of its last two attempts took. If that is more than a brief fence allows, it waits there, with nothing fenced, until long ones are allowed again.
One attempt that a fault has stalled makes no scan wait.

**The test** is `TestSlowScanGetsThroughRangesWhoseFencesAreBriefInTurn`, and the mutant is `slow-scan-waits`.

**The cost.** `Fix.hold` now has a meaning in a look. Such a scan waits for up to four seconds before an attempt, and in this case took 9.5 s in all.
