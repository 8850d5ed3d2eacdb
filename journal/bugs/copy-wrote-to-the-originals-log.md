# A copy of a folder wrote to its original's log

**Found by** an outside test of the operator's tools.

**How it showed.** Both disks of a stopped node with `--log-dir` were copied for a rehearsal. The copy's link still led to the original's log, and wrote there. The original was then damaged, and a salvage had the rehearsal's values.

**The cause.** Only a lock guarded the log, and a stopped node holds none.

**The fix.** A linked log notes the path of the data folder that last used it. Another folder is refused while that one still links to it, and the error says how to mend the link. A log of 0.4 has no note, so a copy must then name its `--log-dir`.

The same test lost every log disk, and found no way to a salvage, since the nodes exit. They still do, as a missing folder may be a missing mount, but the error now names the `mkdir` that says it is lost.

**The test.** `TestLogThatIsAwayIsRefusedAndNothingIsLost`.
