# Repeats got "outcome unknown" for writes that no salvage had doubted

No value was wrong, and nothing applied twice. But a repeat was refused the first answer that [the guide](../../docs/salvage.md) promises it (N38, N40).

## How it showed

`salvage-twice` failed with the seed 577099460. After the second salvage, 57 repeats of transfers got "outcome unknown", though neither report doubted any of their keys at their times.

## The cause

A range has one period of doubt, which begins at its span's `until`. A merge takes the earlier of two. The manifests of that run show it, in seconds from an arbitrary start:

| span | `until` in the first salvage | in the second |
| --- | --- | --- |
| `k/06/0` to `k/09/0` | 10.284 | 10.222 |
| `k/09/0` to `k/09/2` | 10.222 | 10.222 |
| `k/09/2` to `k/10/1` | 14.260 | 10.222 |
| `k/10/1` to `k/11/3` | 14.292 | 10.222 |

The files have exactly 57 whole transfers that the second manifest doubts and the first does not. So this explains every failure, and not only the 20 that were printed.

That is N40, whose fix kept such ranges from merging **by themselves**. But the scenario merges only by hand. So that fix did nothing for it, and the three runs that passed afterwards were luck:
a seed does not fix which ranges lose their majority. A fix needs a test that fails without it for the same reason as the run did.

## The fix

No merge spreads a doubt. One by hand is refused at once, with the reason. It used to wait out its deadline if only one of the two was doubtful.

A period for each span within a range would let them merge. But that is a new format, to save a few merges for one `request.keep`.

Three more ways to doubt too much were found by following `until` through the code.

| what happened | now |
| --- | --- |
| A salvage took over an earlier one's `until` even if that doubt had long expired. So no transaction that had written to the span got its first answer. | An expired doubt is dropped. |
| A backup kept a span's doubt, but not its `until`, with the same result after a restore. | A page of changes carries it. |
| N38: a named span delete in a doubtful tail got "outcome unknown" for good, even after a mere reboot, when nothing is lost. | Its record is masked only in a `minority`'s tail. Otherwise it gets that answer while its time is in doubt, as a transaction does, and its first answer once the doubt is cleared. |

The last rule alone would do for a `minority` too, and the mask could go. But a repeat after a mistaken `seam doubt clear` could then delete again in sound spans, so the mask stays.
Its first form also refused the repeats in a folder that 9dd52c34 had recovered, which `TestOldFoldersOpenWhole` caught. That doubt has no beginning, and is told by it.

**What is left.** A span that is still in doubt at a second salvage, and is doubtful again, is so from its first `until` on. That includes the time between the two.

## Tests

Each was seen to fail without its fix. The scenarios are unchanged.

- `TestMergeByHandSpreadsNoDoubt`
- `TestEarlierDoubtCountsOnlyUntilItExpires`
- `TestEveryCoveredTimeIsRestoredAndNoOther`, which now checks `until`
- `TestPieceOfASpanDeleteIsUnknownOnlyWhileItsTimeIsInDoubt`, and a new case of `TestPieceOfASpanDeleteInADoubtfulTailHasAnUnknownOutcome`

Afterwards `salvage-twice` passed twice with the seed 577099460 and once with 422324751, and `stranded` passed with N38's seed, 430857226. So did five other salvage scenarios, once each. No run failed.
That shows only that nothing broke, since the old code mostly passed too.
