# One bad page cost a salvage a whole range

**Found by** the independent test of the operator's tools.

**How it showed.** One disk of three was lost, and each survivor had one bad page, at different keys. The plan said that nothing was missing. The salvage then lost all 20,000 keys of the range, though each was intact on a disk that took part.

**The cause.** Any damage ruled out the whole replica.

**The fix.** A store that meets damage finds the holes in the source (`mvcc.Holes`). It reads up to a bad page, and looks for the next readable key by ever longer steps and then by bisection.
The plan passes over a damaged replica only if others have as good a majority. Otherwise it takes just the holes from them, and lists a hole as doubtful unless both logs end alike.

A replica whose log cannot be applied at first just counted as one that lacks it. The test of this fix then lost 21 writes that were only in that log, behind one write to the bad page.
So the log is now lent, up to 32 MiB on either side of the applied entry, to each replica that shares an entry with that part, and the plan judges those as it would the lender. If none is that close, the log is still lost, and the span is listed from before it.
That is open, as `salvaged-log-needs-a-bad-page`, and `TestBadPageCostsNoWriteThatALogStillHas` shows it in the plan.
To skip the writes that need the page was rejected: the others would get other timestamps, and a repeated span delete could apply again.

The first try lost up to 256 KiB before each bad page, since a read ahead failed for a page that nobody had asked for. Such a read now falls back on the bytes that are wanted.

**What it cost.** Nothing without damage. Each damaged source takes one more pass of the salvage.

**The tests** are `TestDamageCostsOnlyWhatNoSurvivorCanRead`, `TestBorrowedEntriesTakeThePlaceOfAReplicasOwn`, `TestBadPagesCostOnlyTheKeysNearThem` and `TestSearchFindsTheEndOfAHoleWhateverItsKeys`. The mutant is `hole-from-another-log`.
