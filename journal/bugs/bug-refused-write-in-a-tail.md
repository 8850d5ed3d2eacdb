# A recovery applied a write that had been refused, beside its retry

**How it showed.** A second reader of [the forfeit](bug-accepted-old-disks.md) looked for every place that applies an entry. An add was refused as older than its range's history, and so was made again with a new birth.
A follower had logged both, and applied neither. When `seam range recover` rebuilt the range from that follower, one add of 10 left 20.

**The cause.** A rebuild applies its survivor's logged writes, and passed over everything else in the log. So it missed three things that end a history: a forfeit, new thresholds, and a merge, which brings the right range's.
The last two are old, and need a write that was ten seconds on its way. A forfeit refuses any write from before it.

**The fix.** The rebuild takes in all three as it comes to them. If one was never committed, a history only ends a little early, and the rebuild ends it anyway.

**The test** is `TestRebuiltRangeAppliesNoWriteThatWasRefusedAsTooOld`, each of whose cases failed without the fix. The mutants are `tail-has-its-thresholds`, `tail-has-its-forfeit` and `tail-has-its-merges`.

**What it cost.** Nothing that is stored or sent has changed. If a logged merge came to nothing, an old write behind it can be dropped though it was acknowledged. That is within what the recovery says may be lost.
