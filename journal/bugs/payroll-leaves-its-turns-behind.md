# A payroll that gave up kept free keys from everybody

**Found by** [the attack on tickets](../reviews/attack-on-tickets.md), before any release had it.

**How it showed.** With one coordinator and no fault, 100 callers paid between 3,000 accounts, beside a payroll to half of those. Whenever it had to rejoin the others, it took 280 ms in place of 45, and the slowest small payment took 275 in place of 70.

**The cause.** A payroll that runs apart has a turn at each busy key, and gives up after 50 ms without a word. Such a turn lasted 150 ms longer than others, as the first coordinator's must among add locks. Meanwhile nobody got the key.

**The fix.** Its Locks have both `Queues` and `Yields`, and then its turn is kept only while it asks.
In three runs afterwards, on crowded cores, the slowest payroll took 58, 95 and 162 ms, and the slowest small payment 90, 143 and 477. Only the run with 162 and 477 had a payroll that rejoined, and its first coordinator also changed.
With spreading forced, two more runs had one. Their slowest payrolls took 162 and 174 ms, and their slowest small payments 156 and 152. These were not run alternately with the old code.

**The test.** `TestTurnOfOneThatSoonGivesUpEndsWithItsAsking`.
