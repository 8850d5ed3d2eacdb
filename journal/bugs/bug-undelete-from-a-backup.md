# No restore of a prefix undid a delete that went range by range

**Found by** the fixer of [the runbook](bug-undelete-lost-writes.md).

**How it showed.** A program deleted two ranges, and a key was written to the second in between. A restore from before the first delete lacked that key, and any later one lacked the first range.

**The cause.** A restore read one state, and no one state had all that was deleted. The files did, since they hold every change.

**The fix.** `seam restore --prefix` takes `--deleted-from`, as `seam export` does, and the runbook uses it. One pass over the changes finds each key's last delete in the period, and a second finds the version before it.
It starts from a full backup that is older than the first delete, and refuses if the place lacks any change since. A plain `--at` could not be made to do this, since a restore to a time must have nothing from after it.

**The cost.** It reads the prefix's changes twice. Backups that are all full have no changes, so what was written and deleted between two of them is in neither.

**The tests.** `TestOneRestoreUndoesADeleteBesideWriters` and `TestDeletedKeysHaveTheValuesThatTheyLost`.

**Beside a lost range** it refused every time since the loss, since it read no partial manifests. It now goes on with those that have all of the prefix, as a plain restore of a prefix does. The test is `TestDeletedKeysAreFoundBesideALostRange`.
