# Transactions of one age barred each other

**How it showed.** In the simulator with links of 20 ms, forty callers that began at one instant on the same two keys committed 13 transactions in 30 s, where two callers commit 143. It cost time and no data.

**The cause.** Two orders disagreed on ties (R33). When a key came free, the waiting Prepares were proposed by age, and then by arrival. But a waiter has a holder recovered by age, and then by nonce.
So among equal ages the key went to one that nearly all the others could bar, and they had all waited long enough to do so at once. A leader's Inquire has one link to cross, and the Commit two.
The barred transaction came back with the same age and a new nonce, so only about one attempt in forty committed.

Ages are nanoseconds, so real callers seldom tie. They can where the clock is coarse, or where a range that is ahead of the clock tells them all when to be born.
Callers that began a millisecond apart never showed it, and nor did real nodes behind proxies that delayed all traffic by 20 ms: 2, 40 and 200 callers each committed 116 or 117 in 25 s.

**The fix.** `holdLast` breaks ties by nonce too. It orders only the writes within a proposal, which may come in any order, and changes nothing that decides an attempt. The same run now commits 121.
One such transaction takes about 200 ms there, since its key is held for three commits in a row.

**The test** is `TestTransactionsOfOneAgeDoNotBarEachOther`. Without the fix, 13 of its 40 transactions commit in their 20 s.

**The cost.** None.

**A second reader** found nothing: `holdLast` and `wound` now agree, and a caller that chooses its nonce could already choose its age.
