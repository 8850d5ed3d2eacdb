# A backup succeeded on top of a lost data file

**Who found it.** The independent test that used Seam by its manual.

**How it showed.** A data file was removed between two backups. The second succeeded, and could not be restored.

**The cause.** The chain was judged by its manifests' names alone.

**The fix.** A backup that a command waits for reads each manifest of its chain, and compares their data files with a listing. A file whose size is not the one that its manifest implies, or that was written after it, is read whole. Any loss leads to a full backup.

**What it costs.** Each `seam backup` reads the manifests since the last full one. Bytes that decay without a write are found only by `verify`.

**The tests.** `TestBackupIsFullOnceADataFileIsGone`, `TestAnAuditFindsEveryHarmAndReadsNoSoundData` and `TestOnlyARoundThatHasCheckedItsChainAnswersACommand`.
