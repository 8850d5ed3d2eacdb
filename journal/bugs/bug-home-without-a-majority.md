# A coordinator tried homes that had no majority

`TestLostHomeHoldsUpOnlyTheKeysOfItsOwnTransactions` failed in CI. It kills two of four nodes, and then pays within a range that still has its majority.
Its first part was run 16 at a time on four cores. There were two causes.

**The product.** An idle leader does not step down when its followers die, so `LedKey` offered its range as a session's home. The coordinator
left each such home after 1, 2, 4 and 8 s. Every transaction of the cluster waited meanwhile. A home must now hear from its majority.

| the first transfer took | before, of 80 | after, of 216 |
| --- | --- | --- |
| under a second | 49 | 209 |
| 1 s | 8 | 6 |
| 3 s | 5 | 0 |
| over 5 s | 18 | 1 |

`TestRangeWithoutItsMajorityIsNoHome` and the mutant `home-without-majority` hold it.

**The test.** In the one run that was left, the survivors' replicas showed that the range had moved to a victim between the test's listing and its kills,
so it had no majority either. That run had CI's message and CI's length, 17.3 s, so CI most likely met this cause.
The test now chooses that range after the first victim is dead. Its limits and load are the same. All of 144 runs of its first part then passed.
