# A copy that only waited made the newest disk seem old

**Who found it.** It was left over from [an earlier fix](bug-newest-disks-seemed-old.md).

**How it showed.** Two nodes ran on copies that lacked one write, and rightly waited. Meanwhile they logged entries that could not commit. Their newest disks were then behind the sync counters too, and the range waited for good.

**The cause.** Every sync of a copy counted against the disk that it had displaced. That was thought necessary, since a copy cannot tell in time that its acknowledgement has counted.

**The fix** is in `store/peak.go`. The copy can tell that none has. An acknowledgement counts in full only for entries after the record of its incarnation, so the copy holds that record first.
A copy that the counter shows to be old now marks the counter as only waiting. The mark goes as soon as any replica logs or installs its record, before that is acknowledged. While the mark stands, the next disk need only reach the peak.

**Why it is safe.** That disk still begins a new incarnation, and counts as rebooted. [The model](../decisions/recovery-model.md) treats every restored disk so, and needed no change.
What the copy helped to commit without its record took a wide quorum, so every other voter has it.

**The cost.** The mark is in the peak's top bits. An earlier build takes that for a peak which no disk reaches, and so waits.

**The tests.** `TestNewestDisksGoOnThoughTheirCopiesMadeMoreSyncs`, `TestCopysSyncsCountOnceItHoldsItsRecord` and `TestStoreIsToldOfItsOwnRecordAsThatIsLogged`.
