# Staged files kept a store from opening

**How it showed.** A node was killed while it received snapshots, and its disk was then full. Every start failed for want of room, and left the files that held it (P8, P41).

**The cause.** They were removed after the engine had been opened, which writes.

**The fix.** They are removed as soon as the log has shown that the folder is of this format. The engine's spare log goes before the engine opens, too.
`TestLeftoverStagedFilesDoNotKeepAStoreShut` fails without the fix. It cost nothing.

**What is left.** The output of a compaction that a kill cut short stays until the engine has opened and proved itself whole (R21). Compactions leave more room than opening needs.

## A second reader

The fix was read, and no new case was tried. Nothing was found, and no test was changed.

A later review found another way in. A kill during the writing of a remnant, or of a diverged replica's copy, left a file as large as a range, which nothing listed and no start removed.
It goes with the staged files now. `TestUnfinishedCopyDoesNotKeepAStoreShut` fails without that, and shares its body with the first test, which is as it was.
