# The defence against hostile fences starved honest scans

**How it showed.** In the full scenario `wide`, as few as 2 of 65 current counts over about a hundred ranges succeeded, and the rest ran out of time (P35). This was the known issue `wide-counts`, and N4 of
[the checks of the promises](../runs/promise-checks.md). It cost time and no data.

**The cause** was found by tracing every look, fence and seal, and every time that a range let its writers go. It came with the fix of [F59](f59-shares-by-certificate.md).

- With no faults, every count took a second, nearly all of it rest, and succeeded.
- A fault stalls each scan that is under way, wide or narrow, and its other ranges keep their writers waiting for a second. On a busy machine an ordinary wide attempt takes over 250 ms, too.
- A range took either for an attack. It barred fences for a while, and then cut them short at 250 ms.
- A count needs all of its ranges at once. On starved cores some range was barred for 55 to 75% of the time, and some range's fences were brief for 83 to 99% of it.
  The median look waited 0.8 to 2 s for bars, of the four that a count has. An attempt that then met a new bar or was cut short failed, and was itself a long wait in all its other ranges.

So the failures kept each other going. With enough processor time the attempts stayed under 250 ms, and most counts got through, which is why small runs passed.

**The fix.** A caller that may write every key could stop the writers anyway, so there is nothing to defend. That is a node, an admin, a client with no prefix, or anyone in a cluster without certificates.
Its fences are not cut short, and are barred only while the writers are owed over three seconds, which still leaves them half of the time. Other callers are held to all that they were.

These are runs of `wide` for 40 s with fewer nodes. The clusters of a row ran at the same time on the same six cores, since the machine's own load moved the figures as much as any change. The scenario asks for about 33 in that time.

| clusters and nodes | seed | counts that succeeded before | after |
| --- | --- | --- | --- |
| 2 of 9 | 278504798 | 11 of 51 | 20 of 49 |
| 2 of 9 | 802316252 | 4 of 48 | 32 of 61 |
| 3 of 6, on a quieter machine | 278504798 | 85 of 102 | 120 of 128 |
| the same | 802316252 | 78 of 103 | 79 of 92 |

With nine nodes alone on those cores, the whole two minutes of seed 278504798 then passed every check, with 131 and 112 counts where it demands 50 of each. Six cores cannot carry 27 nodes, so the full size was not played with this fix when it was made.
[The seventh check](../runs/promise-checks.md#the-seventh-check) played it three times, on 26 shared cores. Seed 278504798, which had had 2 to 7 counts through each API, **failed** with 36 and 35 beside five other clusters, at a load average of up to 286.
Without those it passed with 73 and 71, and a new seed passed with 71 and 57.

| also tried | result |
| --- | --- |
| no brief fences, but the bars as they were | 31 counts, against 26 with both and 50 with neither |
| a second look after the rest, so that fences meet no stale routes | 20 against 31, as each look waits for other scans' fences |
| less rest for an old scan, and longer fences for a wide one | 185 against 199, with fewer transfers |

**The tests.** `TestSlowWideScansGetThroughThoughNarrowOnesKeepStalling` shows it in the simulator, where three scans of six ran out of time without the fix. The others are `TestUnlimitedCallerTooLeavesWritersHalfTheTime`,
`TestOnlyALimitedCallersFenceIsBriefAfterALongWait` and `TestNodeAndCallersWithoutCertificatesAreUnlimited`. The mutants are `unlimited-fences` and `unlimited-scans`.

**The cost.** While such scans keep stalling, a write can wait for a second again and again, where it was a quarter of that. In the starved runs, from a fifth fewer puts to a tenth more were done.

**What is left.** Most attempts that still failed on starved cores took longer than the second for which any fence holds. So the full `wide` can still fail `sufficient` on such cores, as it did once in the seventh check.
The wide scans of a certificate that only reads, or has a prefix, had [a fix of their own](bug-limited-wide-scans.md).

## Changed tests

The expected failure `TestCurrentCountsOfManyRangesGetThroughAStorm` only played the full `wide`, with 27 processes, which `scripts/promises.sh` still does. It is gone, and the scenario is unchanged.

## A second reader

No scan can be wrong by this change. A fence that is refused or cut short only makes the seal more likely to fail, and the seal is as it was. Writers cannot starve: all that wait go when a block ends, which is within a second, and they keep half of the time.

A limited client did gain something. A node scans for its etcd callers under its own certificate, so at other nodes their fences were the free kind, and a limited writer can slow its own scan with holds on its own keys. This was found by reading, and not played.
The node now says so in each step (`Fix.limited`, a new field). The tests are `TestScanSaysWhenItIsForALimitedCaller` and `TestNodeLendsNoFreedomToALimitedCallersScan`.

The deleted expected failure is replaced by a simulated test of the same cause. The full `wide` on 27 nodes was not played for this reading.
