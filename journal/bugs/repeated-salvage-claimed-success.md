# A repeated salvage reported what the place did not have

**Found by** an outside test of the operator's tools.

**How it showed.** Run again with `--encrypt-to`, it exited 0 beside files in clear text. It did so too after a file was lost.

**The cause.** A repeat read only the manifest.

**The fix.** It checks the place's kind, and the index of every file.

**The test.** `TestRepeatedSalvageReportsOnlyWhatThePlaceHas`.
