# Progress just before a large revision was printed as that revision

**Found by** the independent test of the clients. It came with [the progress that precedes a large revision](bug-large-revision-compacted-idle-watches.md).

**How it showed.** A watcher saved its place through jq, and resumed just after it once its node had died. It missed the whole of a large revision, in 3 runs of 3.

**The cause.** The progress was the revision less 1 ns, which in a double is the revision itself.

**The fix.** All progress is rounded down to a microsecond, which a double prints unchanged. It is never less than what the watch was last told, or than a request for progress must cover, so nothing is repeated.
A confirmation is still exactly the start that the caller gave, less 1, since clients resume from it and an earlier one could give them events from before their start.

**The test** is `TestIdleWatchesAreToldWhereToResumeBeforeALargeRevision`, which now compares as a script does.
