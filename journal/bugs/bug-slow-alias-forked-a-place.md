# Two jobs of one slow place recorded a fork where there was no copy

**Found by** a second reader of [the record of forks](bug-copy-writes-first.md), as a lead.

**How it showed.** In a unit test, a place had two jobs under two names, and took over 3 s to answer under one. The other job recorded a fork and ended. Restores and prunes would then refuse the place.

**The cause.** A probe that failed counted as "this is another place".

**The fix.** [A manifest names its author](bug-new-job-accepted-a-copy.md), so the verdict needs no probe. For a manifest of ef3e152a, [the record of any job](../decisions/copies-and-their-backups.md#manifests-that-name-no-author) will do.

**The test.** `TestSlowPlaceUnderAnotherNameIsNotForked`.

The independent test of the operator's tools showed this on real nodes, and found a second way: one of the two jobs was stopped, and the other took its last manifest for a copy's.
Authors outlast their jobs.
