# A current scan could starve for good on three nodes

**Who found it.** The short `wide` storm, once, on crowded cores. The storm was then [weakened](../reviews/changed-fault-tests.md#the-short-wide), and is now strict again.

**How it showed.** With no fault, a count of about 40 busy ranges got no answer in 20 s. To repeat it, the nodes and the load shared one core with busy loops.

**The cause** was found by tracing each attempt and each seal that failed. Of 887 such seals, 427 still had their fences.

- Scans that fail fence again, so the writers are always owed seconds. Each attempt rested for up to 3 s, and a range that was owed more took no fence.
- Transactions that fences had kept out for a second passed them, and spoiled the scans. The more scans failed, the more transactions did that.
- A range lets its writers go a second after the *first* fence, which lifts a later one too.
- A fence gave up on old locks after half a second, and a transfer of leadership waited no longer.

Nothing told an old scan from a new one, so each attempt had the same poor odds.

**The fix.** A scan that is 3 s old goes first, if its caller may write every key. It has as much credit again, and rests for a second at most. Its fence holds for 2 s, waits 1.5 s for locks, and is passed by no Lock and no transfer that an operator asks for.
The writers are still owed all that they wait. If even such attempts take too long, the scan has a transaction lock its span, and takes that timestamp.

These are the times of the storm's two last counts. Each run has two, of which the slower is given.

| | busy loops | seconds |
| --- | --- | --- |
| before | 12 | 18, over 20, over 20, 19, 3.7, 16 |
| locks after one or two failures | 8 | 9.9, 2.6 |
| more credit, a short rest, and no Lock passes | 12 | 3.1, 2.3, 13, 17, 4.1, 7.2 |
| that, and a fence of 2 s | 12 | 1.8, over 20, 18, 2.8, 2.1, 4.9 |
| **all, with the longer wait for locks and transfers** | 12 | 14, 2.7, 9.9, 9.9, 2.8, 18 |
| the same | 10 | 2.3, 3.1, 5.6, 2.3, 6.0, 4.7, 3.1, 4.7 |

Locks had been thought the likelier cure. They took 6 to 8 s where one more attempt took 1.5, since a transaction lets go of its whole span whenever a dead coordinator has one key of it. So they are only the last resort.

**The cost.** Behind such a scan a write can wait for 2 s, where it was one.

**What is left.** With a thirteenth of a core, a count can still come near its limit. A caller that only reads, or has a prefix, gets none of this, since it must not hold up writers. Hundreds of scans and transactions a second on a few ranges were not played again.

**The tests.** `TestScanGetsThroughThoughItsSealsTakeOverASecond` was expected to fail, and passes. The others are `TestStarvedScanGetsThroughTransactions` and `TestScanThatNoFenceOutlastsTurnsToLocks`.
