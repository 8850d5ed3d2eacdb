# A Prepare gave up its place too early

**How it showed.** A second reader of [the fix for long queues](bug-queue-outlasts-its-callers.md) had ten simulated callers write the same two keys in turn, over links of 20 ms and with deadlines of 3 s.
Each call takes about 2 s. Before that fix none of 100 failed, and after it 22 of 119 did. One such caller among eight with long deadlines lost half of its calls. It cost time and no data.

**The cause.** A Prepare counted as the youngest for the whole second half of its caller's time. While others keep coming, the youngest seldom gets the key. So the fix had halved every deadline.

**The fix.** At first it yielded only for the last eighth of its time. The one caller among eight then still lost one call in nine, since its turn would have come within that eighth.
Now no Prepare yields by its deadline: [transactions stand aside](bug-queue-outlasts-its-callers.md) only once callers ahead of them have been seen to leave.

**The test** is `TestQueueThatItsCallersOutlastFailsNone`, which is the first case above.
