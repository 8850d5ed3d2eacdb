# In a crowd of span transactions, some waited for as long as it lasted

**Found by** the independent test of [parties](bug-crowded-scans-and-transactions.md#transactions-whose-spans-meet).

**How it showed.** Among 300 to 600 callers on 200 keys, 1 to 3% of the transactions with a span delete waited for over 10 s, and the worst for 22 to 29. In ef3e152a the worst took 7.6 s.

**The cause.** One that waits behind a claim [gives way to transfers](bug-queue-for-a-span.md). That also moved it behind younger transactions with spans, which then held it back in their turn.

**The fix.** Those whose spans meet its own move with it, and so stay behind it. In one run of that case, beside other tests, the worst then took 9.2 s, with or without a delete.

**The cost.** Those younger ones may wait for one more batch of transfers. In that run the median wait was 1.7 to 5.9 s, by the kind of transaction.

**The test** is `TestClaimThatGivesWayToKeysIsNotOvertakenByAnother`.
