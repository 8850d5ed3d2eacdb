# A Prepare gave up its place too early

**How it showed.** A second reader of [the fix for long queues](bug-queue-outlasts-its-callers.md) had ten simulated callers write the same two keys in turn, over links of 20 ms and with deadlines of 3 s.
Each call takes about 2 s. Before that fix none of 100 failed, and after it 22 of 119 did. One such caller among eight with long deadlines lost half of its calls. It cost time and no data.

**The cause.** A Prepare counted as the youngest for the whole second half of its caller's time. While others keep coming, the youngest seldom gets the key. So the fix had halved every deadline.

**The fix.** It yields for the last eighth (`reserveOf`). That is still at most 2 s and at most half, and it is at least 350 ms, since a short deadline needs as long to finish as any other.

**The test** is `TestQueueThatItsCallersOutlastFailsNone`, which is the first case above.

**The cost.** Nothing stored or sent has changed. Where one transaction takes longer than the reserve, a queue that outlasts its callers commits less.
These are the commits in 15 s, with deadlines of 3 s, when the keys are asked for twice as often as they can be had:

| link | no yielding | half | an eighth |
| --- | --- | --- | --- |
| 20 ms | 1 | 58 | 60 |
| 40 ms | 2 | 33 | 15 |
| 80 ms | 0 | 8 | 2 |

**What is left.** A caller whose turn would have come within its reserve can still be overtaken: the one among eight now loses one call in nine.
