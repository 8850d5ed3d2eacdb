# An `init` that gets no answer might lose its audit entry

This bug is open.

**Found by** the fixer of [actions without entries](bug-action-without-its-entry.md), by reasoning.

**How it shows.** It has not been reproduced. The first range would have to gain its other voters before the founder's first write, and the founder's disk be lost just then.

**The cause.** No other node is in the cluster before `seam init`, so only the founder can save the entry beforehand.

**No fix** was built.

**No test** shows it yet.
