# A limited certificate's wide scans ran out of time under faults

**How it showed.** Current scans and counts over many busy ranges mostly timed out under faults, if their certificate only read or had a prefix (P35). This was the known issue `limited-wide-scans`. It cost time and no data.

**The cause** is that of [the other callers' failures](bug-wide-counts.md). A range cannot tell a scan that a fault has stalled from one that stalls on purpose, so each stall barred its fences for a second and made them brief for three more.
A wide scan needs all of its ranges at once, and some range was nearly always so.

**The fix.** A range need not tell them apart. What it must bound is their share of its time. So a leader saves the time in which it serves no bar, up to 30 s, and pays for a bar with that if it can (`replica/fence.go`).
A stall of a second costs five. Stalls that come less often than that spoil no other scan, and a reader that never stops soon meets all the bars that it met before. A new leader has nothing saved.
Whatever is saved, a limited caller gets no fence that an unlimited one would not, so the writers keep half of the time.

These are runs of `wide` for 50 s on six nodes, built so that every caller's fences count as limited. The two clusters of a row shared four cores. The scenario asks for about 42 counts in that time.

| seed | counts that succeeded before | after | puts before | after | transfers before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 278504798 | 31 of 70 | 59 of 87 | 1,310 | 1,514 | 314 | 358 |
| 802316252 | 35 of 73 | 60 of 85 | 1,352 | 1,321 | 281 | 355 |

The full size, with 27 nodes, was not played.

**The tests.** `TestLimitedCallersSlowWideScansGetThroughToo` was the expected failure, and is unchanged. `TestSavedTimeBuysAReaderNoLargerShare` and two new cases of the script `scan_waits_unfenced_for_writers` bound what a reader gains. The mutants are `saved-time` and `saved-time-ends`.

**The cost.** After a quiet half minute, a limited reader can keep a range's writers waiting for a second a few times in a row, where it was once. If a range's scans stall more often than once in five seconds, those of limited callers are still barred. That is what keeps a reader from stopping the writers.

## Changed tests

The script `scan_waits_unfenced_for_writers` expected a bar after one stall, from a leader that had led since the cluster began, four seconds before. That leader now pays for the first stall, which is the fix.
So its two set-ups move the leadership away and back, which leaves nothing saved. Every command and expectation after that is as it was, and the new cases show an older leader's bar, at the second stall.

## A second reader

Saved time changes only when a fence is taken, and no answer depends on that. It belongs to one leadership, so a split, a merge or a transfer makes none. While it lasts, a limited reader can run the writers' debt up
to where unlimited scans wait too, for a second at a time. Nothing else was found.

The script is **as strict**. Its old commands and expectations are all there, for a leader with nothing saved, and that leader's bar is what they were about. What an older leader does differently is the fix, and the two new cases bound it from both sides.
