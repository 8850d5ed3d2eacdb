# An archival never ended if its span took over six seconds to read

**Who found it.** The independent test of the core.

**How it showed.** With no fault, `IfSpan(NotPutSince).DeleteSpan` over 4,000 ranges, or 13 million keys, ran out of time at every try. Each try locked the span for seconds.

**The cause.** A leader ends a session whose lock has outlasted twelve reminders, in case its coordinator answers and yet is stuck. A survey that was going well looked the same. It also read one piece at a time.

**The fix.** Such a lock is now *overdue*, and the reminder says so. The coordinator's own goroutine must answer, and keeps the lock only if a transaction that is still in time has had to read its spans under it.
A session also reads up to 16 more pieces at once. The archival of 4,000 ranges then took 1.1 s, and 17 s with links of 20 ms. That of 13 million keys took 5.7 s.

**The cost.** The keys of such a span wait for as long as it is read. A stuck coordinator's locks go a second later than they did.

A long survey was still begun several times, which is [fixed too](bug-long-survey-begun-again.md).

**The tests** are `TestOverdueLocksAreKeptOnlyForASurvey` and `TestSurveyReadsManyRangesAtOnce`. In `TestCoordinatorThatAnswersItsRemindersKeepsItsLocksForAWhile` the stand-in for a stuck coordinator now keeps no overdue lock.
