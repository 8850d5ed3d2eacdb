# A leader that was out of date ended a restore

**Who found it.** Seed 13 of `TestStormsThatEndInSalvage`.

**How it showed.** Among pauses and crashes, a restore failed with "it is not being loaded from this backup". Nothing was lost.

**The cause,** by reading, is that a leader judged a load by its own state, and that refusal is final. One that has just been deposed may have missed the start of the restore.

**The fix.** Such a load goes to the log once before it is refused. A true leader applies nothing and then refuses it, and a deposed one cannot commit it.

**The cost.** A load that really is in the wrong phase takes one entry.

**The test** is that seed, which failed without the fix. It has no script of its own.
