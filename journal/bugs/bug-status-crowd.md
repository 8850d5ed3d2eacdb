# A crowd of repeats ran out of time

**Found by** the independent test of [the fix for records](bug-record-before-a-lost-part.md), which caused it.

**How it showed.** With no fault, 2,000 transactions of 100 adds each committed in 0.8 s. Of their repeats, 1,300 to 1,450 failed after 15 s, and some questions about their status did too.

**The cause.** A proof sent one question for each key. One that found 128 under way to a range ended, and its caller began again from nothing.

**The fix.** One question has all of a transaction's effects in a range. Questions beyond the 128 wait in line, and are refused only once their range has been silent for a second.

| seconds for all 2,000 | repeats | statuses |
| --- | --- | --- |
| ef3e152a, which proves nothing | 0.64 | 0.03 |
| before | 15, with failures | 15, with failures |
| after, in two runs on three cores | 0.85 and 1.1 | 0.29 and 0.36 |

**The test** is `TestCrowdOfRepeatsAsksEachRangeOnceAndNoneIsRefused`.
