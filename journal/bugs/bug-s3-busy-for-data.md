# A backup outwaited its five minutes when S3 refused only its data

**Who found it.** The independent test of the fixes to backups.

**How it showed.** S3 answered `SlowDown` to data files alone. A single backup had not ended after seven minutes.

**The cause.** Each try counted as progress, by reading for a moment, or by finishing the empty spans again. That renewed the job's pin too.

**The fix.** A try counts only once it gets further than all before it, or has read for a minute.

**What it costs.** After a retry, the progress that is shown stands still for a while.

**The tests.** `TestTriesThatGetNoFurtherDoNotProlongAJob` and `TestACopyThatGetsOnIsNeitherDoubledNorEnded`.
