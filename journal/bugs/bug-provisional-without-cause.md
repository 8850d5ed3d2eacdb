# Reads were refused for good at revisions that only looked provisional

**How it showed.** With a range cut off, a read of a healthy range at a write's revision less one gave `Unavailable` four times in ten, and would have for as long as the history was kept. With no fault at all,
one revision in 16 million was refused likewise once its keys had changed, which is one in ten minutes at 30,000 writes a second.

**The cause.** A [provisional revision](f04-revisions-for-other-keys.md) is known by its low bits, and nothing kept other timestamps from having them. It is often ahead of the clock, so the range's next write came exactly one after it.
A range that had been raised to one also gave it to later reads that had proof.

**The fix.** No write commits at a provisional timestamp, or at either of its neighbors. The data is thus the same at all three, for good, and a current or recent read whose range stands at such a timestamp reports the next.
A store's high-water mark allows for the skip.

**The tests** are `TestValueBeforeAWriteCanBeReadWhileARangeIsCutOff`, `TestReadThatHasProofIsNeverProvisional`, `TestNoWriteCommitsAtOrNextToAProvisionalTimestamp` and `TestMarkCoversWritesThatSkipAProvisionalTimestamp`.
The mutants are `provisional-skipped` and `mark-skips`.

**The cost.** The rule by which every replica gives a write its timestamp has changed, by at most three nanoseconds. A revision that a program makes up by itself, say from its clock, can still have the bits.

## A second reader

This was by reading. The skip depends only on the entry and the range's state. Writes, votes and decisions all skip, and a Resolve writes at its decision's timestamp, so a read that is given the timestamp after a
provisional one misses nothing. An entry's last write is at most three later for the skip, which the mark allows for. No existing test was changed.
