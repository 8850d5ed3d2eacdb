# With no sync counter, each word for an old disk undid the one before

**How it showed.** A second reader of [the forfeit](bug-accepted-old-disks.md) put all three voters back on old disks, on machines with no sync counter. Such a range needs the word for two of them.
`seam init --force` was accepted six times in turn, and the range still waited. No answer was wrong.

**The cause.** A word holds for one incarnation. Each forfeit restarts every store, and without a counter every restart is a new incarnation. So only the latest word ever stood.

**The fix.** A word outlasts the restart by which a process enters a new lineage. That process has just closed the folder itself, and any older copy of it would be in an earlier lineage, and so fenced.
A machine with a counter kept the word already.

**The test** is `TestWordsAddUpOnMachinesWithNoSyncCounter`, which fails without the fix. The mutant is `word-outlasts-a-forfeit`. It cost nothing, and nothing that is stored or sent has changed.
