# Expiry fell behind, and one span held up the others

An outside test of time and size found both. Three nodes took 50,000 new keys a second and expired 31,000, so the span grew for ever. Beside two million keys that fell due together, sessions with an expiry of 10 s could be read for a minute.

**Cause.** One goroutine finished a policy before it looked at the next. It had one transaction under way, and rested after each page however late it was.

**Fix.** Each policy has its own goroutine. A pass that is late and has found due keys stops resting, sweeps several ranges at once, and has more deletes under way the later it is.
From cluster version 5 those are single writes with a deadline, and no longer transactions. [The decision](../decisions/catching-up.md#expiry) has the numbers.

**Tests.** `TestLargeSpanHoldsUpNoOtherExpiry` and `TestLatePassHasSeveralBatchesUnderWay`. `TestPausedSweeperDeletesNothingThatIsNoLongerDue` runs at both versions.
