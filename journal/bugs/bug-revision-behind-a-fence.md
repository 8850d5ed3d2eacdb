# A revision could miss an acknowledged write if a deposed leader answered a fence

**How it showed.** It was suspected from reading, and then reached in the simulator. A current `Range` of several ranges, or a `Txn` that only reads, has its first range raised to
[the stores' marks](f04-revisions-for-other-keys.md) when it looks at it. If the fence that followed went to a leader that had been replaced and did not know it yet, the revision was earlier than a write that
another range had acknowledged, and was not provisional. The read's own answer was right. But an STM or a mirror that read other keys at that revision would miss the write (P3, P37).

**The cause.** The scan took the timestamp in a fence's answer in place of the look's. No majority confirms either. An old one is caught by the seal if the range was written to since, but not if it was only raised.

**The fix.** A scan keeps the later of the two. The range had reached either before the first seal was sent, which is all that R23 asks.

**The test** is `TestScanCoversItsMarkThoughADeposedLeaderAnswersAFence`, and the mutant is `mark-outlasts-fence`. It cost nothing, and nothing that is stored or sent has changed.

## A second reader

Every other place where a scan takes a timestamp was read, and none has this fault. A piece that splits off keeps its parent's, a snapshot scan takes the largest, and the read of a single piece is confirmed after its look.
A deposed leader's look shows only what was committed. No test was changed.
