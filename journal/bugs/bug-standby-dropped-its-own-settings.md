# A standby dropped its own settings

**Found by** an outside test of the operator's tools.

**How it showed.** A value that the real cluster had too gave way to its next one. An expiry that was ended on the standby came back after a round, and one that was ended before a restore came back with that.

**The cause.** Only a value that differed from the followed one counted as the standby's own. An equal value or an end left no trace.

**The fix.** The record `followed` also names the settings, and the fields of each span's policy, that an operator has set, reset or dropped. Any other cluster notes only a field that is set to nothing, for a restore that may come.
A followed setting that contradicts the standby's own gives way, where it failed every round.

**The test.** `TestWhatAnOperatorSetsOrEndsOnAStandbyPrevails` and `TestAnotherClustersSettingsGiveWay`.
