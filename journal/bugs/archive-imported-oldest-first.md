# An import of an archive brought back a key's oldest value

**Who found it.** [A review](../reviews/attack-on-archives-and-expiry.md), with the manual's recipe. No release had the bug.

**How it showed.** A key was archived, created again and archived again. `seam archive cat | seam import -` succeeded, and the key had its first value.

**The cause.** `cat` prints each life of a key, oldest first, and an import keeps the values that exist. So the first line won.

**The fix.** Of neighboring lines that have one key and a timestamp, an import takes only the last. Lines without a timestamp are treated as before.
To print the newest first would only have moved the fault to `--overwrite`.

**The test.** `TestImportOfAnArchiveGivesEachKeyItsLastValue`.
