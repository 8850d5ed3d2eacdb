# Transactions spoiled every slow current scan

**How it showed.** With transactions in batches, `wide` had 3 current counts through each API, where 16a4e62d had 26 and 18 on as many starved cores (P14, P35). It cost time and no data.

**The cause.** A transaction passed a fence after 250 ms, and a seal fails on a lock. So no attempt that took longer could succeed beside transactions.
That is [the bug of the brief fences](bug-wide-counts.md) again, by another way. Its test had only plain writes.

**The fix.** A transaction waits as long as a fence may hold a write, which is a second.

These are runs of `wide` with 12 nodes for 45 s, and seed 878089635. The two of a row ran at the same time on the same four cores.

| counts that succeeded at 250 ms | at | those that succeeded then | Go transfers, before and after |
| --- | --- | --- | --- |
| 4 of 54 | 2 s | 15 of 62 | 180, 184 |
| 4 of 49 | 1 s | 15 of 59 | 199, 189 |

All four failed `sufficient`, which asks for 50 of each in two minutes.

**The cost.** Behind a scan that has stalled, a transaction waits for a second, as a write does.

**The test** is `TestSlowScanGetsThroughTransactions`, whose scan failed all 16 attempts without the fix. The mutant is `insists-early`.

## Two more causes

Wide current scans still did worse than before batches. Side by side on eight shared cores, that shorter `wide` had 22 counts of 59 with this fix, and 62 of 80 at 16a4e62d. The full one had 13 of 127.
Two more causes were found by reading, and then shown in the simulator.

| cause | fix | test, and how it failed without the fix | mutant |
| --- | --- | --- | --- |
| A session's Open passes every fence and raises its home's closed timestamp, which a seal took for a write. A node opens one after two idle seconds, and after losing one. | A range remembers its last writes across an Open, as it does across an empty entry. | `TestScanIsNotSpoiledBySessionsThatOpen`: all 16 attempts failed, on keys that nobody wrote | `open-spoils-seals` |
| A transaction's second ran from the first fence that it met. After waiting for a fault it passed all others at once. | Only the time for which fences keep it out counts. | `TestTransactionThatWaitedForAFaultStillWaitsForAFence`: it passed a new fence | `insists-after-a-fault` |

The first fix is within the seal's proof (R23). An Open touches no key, and any write before or after it still raises the closed timestamp, which empties that memory.
The second is not counted afresh for each fence, or fences on two ranges in turn could keep a transaction out for ever.

This is one pair of runs of `wide`, with 9 nodes for 45 s and the same seed, at the same time on the same four cores. The two fixes were not measured apart.

| | counts that succeeded | Go transfers |
| --- | --- | --- |
| before | 19 of 59 | 257 |
| after | 45 of 71 | 271 |

Both failed only `sufficient`, whose demand was left as it is for two minutes.

**What is left.** The full `wide` was not played with these fixes, nor was 16a4e62d beside them, so some of the gap may remain.
A fence still does not have a dead coordinator's locks recovered at once. They go after about 300 ms, and spoil the attempts before that. What that costs was not measured.

## Traced later

One run of `wide`, cut to 7 nodes and 25 s with seed 5, had four cores to itself. Of its 75 current counts 71 succeeded, beside 420 Go transfers. It failed only `sufficient`, whose demand is for two minutes.
Nothing had changed between fences and locks, and 16a4e62d was not played beside it. So this does not show that the gap is closed.

Among all its scans, 681 seals found a change, and 159 of those found a lock. A fence gave up waiting for a lock 155 times, and in 132 the lock was older than the fence.
Fences had run out before their seals 775 times. So longer first fences are the next thing to try, and not a new rule for transactions.

This is the known issue `starved-wide-scans`. `TestScanGetsThroughThoughItsSealsTakeOverASecond` shows its worst form, in which even the longest fence runs out, and is expected to fail.

## Longer first fences gained nothing

Every attempt was traced in `wide`, cut to 9 nodes and 45 s on four shared cores. **A wide scan spends most of its time resting.** Among a hundred ranges one nearly always asks for a whole second,
since some narrow scan has just fenced it. The look, the fences and the seals together took about 300 ms unless a fault stalled them. So a caller's 4 s allow three attempts at most.

Two changes were tried together. A first fence held for 2 ms a range in place of 0.1 ms, and every other attempt rested only for what the one before owed its writers. This is one run each, with seed 505945663.

| | counts that ended | first attempts that succeeded | failed attempts that outlasted their fences | other failed attempts | puts | Go transfers |
| --- | --- | --- | --- | --- | --- | --- |
| before | 75 of 86 | 52 of 92 | 28 | 22 | 6,427 | 515 |
| with both | 68 of 84 | 49 of 84 | 18 | 25 | 4,335 | 323 |

Fewer fences ran out, but no more counts ended, and the writers lost a third. The cores were busier in the second run, so that loss may be overstated. Both changes went.
They are in the commit "scan: give a wide scan longer fences, and spare every other attempt its rest", and "scan: fences and rests as before, since the change ended no more scans" removes them.
Nine nodes use no relay, and the full `wide` was not played.

A relay made that worse, since a caller waited out the rest of the round under way and then that of its own. A round now takes callers until its seals go out.
With the nine nodes made to relay, that alone raised the counts that ended from 34 to 62 with that seed, and from 47 to 80 with seed 7. Go transfers fell from 438 to 390, and from 688 to 546.
