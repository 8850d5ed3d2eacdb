# One bad page cost a salvage a whole range

**Found by** the independent test of the operator's tools.

**How it showed.** One disk of three was lost, and each survivor had one bad page, at different keys. The plan said that nothing was missing. The salvage then lost all 20,000 keys of the range, though each was intact on a disk that took part.

**The cause.** Any damage ruled out the whole replica.

**The fix.** A store that meets damage finds the holes in the source (`mvcc.Holes`). It reads up to a bad page, and looks for the next readable key by ever longer steps and then by bisection.
The plan passes over a damaged replica only if others have as good a majority. Otherwise it takes just the holes from them, and lists a hole as doubtful unless both logs end alike.

A replica whose log cannot be applied at first just counted as one that lacks it. The test of this fix then lost 21 writes that were only in that log, behind one write to the bad page.
So the log was lent, up to 32 MiB on either side of the applied entry, to each replica that shared an entry with that part.

A second independent test, on real processes, still lost acknowledged writes in three ways: the tail was over 32 MiB, the other replica was over 32 MiB behind, or the range had split while that one was away.
The limit was there because the plan held the entries, and a loan was only between two replicas of one range. Now:

- The plan has only the outline of each stretch of log that any survivor's files hold. Every replica catches up from those, and the right half of a split that it passes becomes a replica that catches up too. A merge takes its right range from the same store.
- The command fetches the entries for one request at a time.
- If no replica can apply the log exactly, the damaged one applies it with the unreadable keys taken for absent, and gives all but those keys. The span is listed as a minority's, from before the tail.
- A log that still cannot be applied ends at that entry, and no longer at the applied one.

Going round the page had been rejected, since later writes could get other timestamps, and a repeated span delete could apply again. The first is still so, and is why the span is listed: it is the lesser harm than losing them.
A span delete that begins in a hole is left out, and each later write is checked as a repeat.

No exact result is possible there. Two histories that differ only in the lost page can have the same log, and differ in whether a span delete was a repeat.

The first try lost up to 256 KiB before each bad page, since a read ahead failed for a page that nobody had asked for. Such a read now falls back on the bytes that are wanted.

**What it cost.** Nothing without damage. Each damaged source takes one more pass of the salvage. Every survivor then reads its whole log twice, and a borrowed log is held in memory, by the command and by the borrower.

**The tests** are `TestSalvageKeepsTheWritesBehindABadPage`, `TestDamageCostsOnlyWhatNoSurvivorCanRead`, `TestBorrowedEntriesTakeThePlaceOfAReplicasOwn`, `TestBadPagesCostOnlyTheKeysNearThem` and `TestSearchFindsTheEndOfAHoleWhateverItsKeys`. The mutant is `hole-from-another-log`.
