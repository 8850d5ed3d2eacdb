# On slow disks, a current scan of busy ranges never ended

This is a part of [F37](f37-slow-disks.md) that its fixes did not close. It cost time and no data.

## How it showed

In [the eighth check](../runs/promise-checks.md#the-eighth-check), three nodes had syncs of a second, ten ranges that neither split nor merged, and twelve writers. Puts and transactions were answered.
No current count of the ten ranges was, in 30 s or in 120 s (P35, P40).

## The cause

Two more timers took no notice of the disks. A fence lasted for a second at most, but a range answers for its fence only once the writes under way have been applied, which takes up to two syncs.
So the first fences had always lifted before the last was answered, and the seals found writes. And a fence waited only half a second for transactions to let go of their keys, so a seal found those held.

## The fix

A fence may last for up to twelve syncs, and waits for holds during the first half of its time. A fence that nobody seals keeps the writers waiting to its end, so three things bound that.

- The disks of a majority must say that they take over 250 ms. No caller can bring that about by making commits slow.
- The range's last two commits must have been as slow, and the second must have begun after the first had ended. One hang, or a pause of the process, therefore changes nothing.
- A scan gets no longer than it has already waited. One with a short deadline never gets a long fence.

A first form allowed four syncs, and waited for holds as before. That was enough beside puts. Beside transactions, counts took from 6 to 80 s.

## The tests

`TestFenceOutlastsTheSyncsOfSlowDisks` fails without the fix. `TestOneHangDoesNotLengthenAFence` and `TestYoungScanGetsNoLongFence` bound it. The mutants are `slow-fences` and `fence-after-a-hang`.
The longer wait for holds has no test of its own, and was judged on real processes:

| syncs | beside | before | now |
| --- | --- | --- | --- |
| 1 s | puts | none in 30 s | 4 to 10 s, in seven counts |
| 1 s | puts and transactions | none in 120 s, twice | 12 to 16 s, in three |
| 2 s | puts | none in 30 s | 9 to 15 s, in three |
| 2 s | puts and transactions | none in 30 s | 32 s, in one |

## What it cost

Nothing changes with syncs of under 250 ms, and nothing that is stored or sent. With slower ones, a scan that has waited long can keep its ranges' writers waiting as long, up to twelve syncs, where it was a second.
They are then owed as much time. A caller that lies about its scan's age can do that at once. A scan's first attempts on slow disks still fail, so its caller must allow the time.
Beside scans that gave up after 1.5 s, with syncs of 1.5 s, thirty writers got 281 writes through in 70 s, and the longest gap was 25 s. Before, that was 287 and 26 s.

## A second reader

No answer can depend on a fence's length, since a seal's proof is the order of the log. An age that overflows gives a short fence, and a new leader starts with none.
But the writers were not always owed as much time, so [a reader could stop them](bug-reader-stopped-writers-on-slow-disks.md). That is fixed. Slow disks together with splits were read, and not played.
