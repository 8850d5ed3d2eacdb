# A backlog kept the other coordinators out

**What happened.** With add locks, `TestClusterGetsOverTheBacklogOfAnOutage` failed. A minute after a 5 s outage, 40% of transfers still failed, at half the rate that the cluster had carried. No answer was wrong.

**Why.** Whether a transaction took add locks, and whether its answer asked for spreading, were both settled as it arrived. In a backlog that is seconds earlier.
So the first coordinator held a third of the accounts exclusively while the others wanted them, and clients stopped and started spreading. Each refusal sent more to the first.

**The fix.** Both are now settled late: the locks as the transaction is admitted, and the asking as it is answered. `TestBacklogTakesAddLocksOnceOtherNodesCoordinate` checks the first.

With 60,000 transfers under way among 20,000 even accounts, on four crowded cores, 2,388 were sent back in 6 s before the fix and 158 after. 28,282 failed before and 5,126 after, against 14,442 and 28,562 with one coordinator. Those are single runs.

**What is left.** The test was then run in pairs, with and without spreading, each on two crowded cores that the clients shared. At 60% of the capacity, spreading took 30 s to recover against 15, and in a second pair both took 5.
So a node no longer asks for it while its rounds take over 0.2 s. In three pairs after that, both recovered within 15 s twice. Once, at two thirds of the capacity, neither had after 20 s, and the one that could spread was further behind.
At the full capacity both carried next to nothing, since the clients' retries took the cores. That is no effect of add locks, and [a window](bug-retries-of-a-backlog.md#a-window-for-transactions) has since cured most of it.

## What took the cores

That test was played at 26,000 transfers a second, on four cores that the nodes and its 32 clients shared. A profile at 29,000 showed an eighth of all the CPU in looking over the calls that were held.
Each connection did so every 20 µs for each of its calls, which takes about 1% of a core, and there were 96. It is now every 200 µs. The cost is that a held call which is not the oldest notices its deadline later, by up to a second among 5,000.

| transfers that failed from 25 to 30 s after the outage | before | after | what 512 callers carried in those two runs |
| --- | --- | --- | --- |
| first pair | 40,094 | 6,123 | 26,600; 24,200 |
| second pair | 33,100 | 57 | 25,300; 19,000 |
| third pair, on a busier machine | 48,171 | 175,694 | 16,200; 12,200 |

So it helps while the load is within reach, and the known issue stays. The other large parts are the collector, with hundreds of thousands of calls under way, and the attempts of those that were refused.
