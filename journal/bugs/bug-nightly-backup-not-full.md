# A backup with `--pin 0` was not always full

**Found by** the independent test of the manual.

**How it showed.** The manual says that each backup with `--pin 0` is full. Beside any other pin, or within `history.keep`, the second held only changes, and a prune then deleted nothing.

**The cause.** A backup was full only if the history since the last one had really gone.

**The fix.** Without `--follow`, `--pin 0` asks for a full backup.

**The cost.** None beyond what the manual said.

**The test.** `TestBackupIsFullOnceItsFilesOrItsHistoryAreGone`, which now takes such a backup while its history is there.
