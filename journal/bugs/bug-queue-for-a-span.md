# A queue of transactions with spans kept transfers out

**Who found it.** It was traced in the runs of [crowded ranges](../decisions/crowded-ranges.md).

**How it showed.** With about 60 such transactions a second, over links of 6 ms, a third of the transfers on the same keys ran out of their 2 s.

**The cause.** Claims of a span go one at a time, and each holds back all younger transactions. A transfer therefore waited for the whole queue, however long.

**The fix.** Those that one claim has held back go before the next is made. In one run each, failed transfers fell from 42% to 12%, of which about 9% fail by design. Both runs had the turns of crowded ranges.

**The cost.** A transaction with spans may wait for one more batch behind each claim.

**The test** is `TestQueueForASpanLeavesItsKeysATurn`.
