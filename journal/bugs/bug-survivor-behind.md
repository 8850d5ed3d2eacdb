# A lone survivor that restarts refuses reads at the last write

**How it showed.** A tester of the core gave the lead, from reading. Three real processes each answered a read at a write's timestamp, and were killed. Each was then started alone, and said that it "has not reached the timestamp" (P19). No answer was wrong.

**The cause,** by the code, is that a commit index is logged only with the next entry or vote. The replica has the entry, but no longer knows that it was committed, and nobody is left to say so.

**It is open,** and no fix was tried. Logging the commit index by itself would narrow the gap, for more writes to the log. It would not close it: a write is acknowledged by two replicas, so the third may never have had it.

**The test** is `TestLoneSurvivorReadsUpToTheLastWriteAfterARestart` in `cmd/seam`, which is expected to fail.
