# Brief pauses of a minority fail transfers

Partly fixed. It costs time, and no answer is wrong.

**Found by** an outside test of many nodes.

**How it showed.** Fifteen nodes took 5,000 transfers a second, each with a fee. For 40 s, three nodes of one zone at a time were paused for 0.6 s. Of about 260,000 transfers, 23,000 to 90,000 failed. No plain request did.

**The causes.** A trace of every coordinator's rounds showed four.

1. A transaction that waited for a paused range kept the fee account from all younger ones, for the whole pause. **Fixed:** while it waits for a stalled range, it keeps only the locks that are slow to get.
2. The stalls made large batches, so more coordinators were tried, and they queued for the fee account. **Fixed:** none is tried while a quarter of the transactions have to stand back.
3. A node that has been paused gives its leaders away, and soon all fifteen have been. The first coordinator goes with the first range's leader, so it changed about once a second. Clients and nodes disagree on it for a moment, and each change stops the fee account for 0.5 to 1 s.
4. Two pauses in a row make a range silent, and scouts then go to its own nodes. Each takes the fee account's exclusive lock for a few transfers, and may be paused with it.

With the first two mended, 38,342 and 9,407 failed. Just before, it was 65,946, 77,079 and 46,101. The machine was shared.

**What to try.** Have the first coordinator stay while it is fit, though the first range's leader moves. Have scouts, and the first coordinator beside them, take add locks.

**The tests.** `TestWaiterForAStalledRangeKeepsOnlyWhatIsSlowToGet` and `TestNoMoreCoordinatorsAreTriedForABacklogOrASlowRange`. `TestBriefPausesOfAMinorityFailNoTransfer` is expected to fail.
