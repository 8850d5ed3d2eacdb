# A backup counted in a folder that was not synced

**Who found it.** A reading of the design.

**How it showed.** It was seen by reading, and then with a file system in memory whose syncs fail in turn. After a failed try and a second one, a power cut took the manifest, or the whole folder.

**The cause.** A folder that existed was taken for durable, and so was a name that was taken. Whoever had made either may have failed before its sync. A name that was taken also passed for a sound manifest, even if it was a link that led nowhere.

**The fix.** Each file syncs its folder even if its name is taken, and all but data files sync the folders above. A manifest that exists already is read back with its chain. Deleting a manifest is synced too.

**What it costs.** A few syncs of clean folders for each manifest.

**The tests.** `TestAFileIsDurableEvenIfAnEarlierTryFailedToSync`.
