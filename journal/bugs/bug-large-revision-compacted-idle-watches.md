# A large revision that failed could leave idle watches compacted

**Found by** the independent test of the clients' fixes, by reading.

**How it showed.** In a test of the package, a stream's watches had been told nothing for all of `history.keep` when a large revision began. If that fails, the stream ends, and they resume from a compacted revision.

**The cause.** Only a stream that was dismissed [gave its idle watches progress](bug-watch-falsely-compacted.md#an-idle-watch).

**The fix.** They get it before a large revision too. Afterwards would be too late: nothing can follow half a message, and `clientv3` would take progress for a revision's last fragment.

**The cost.** A watch that has been idle for a quarter of `history.keep` gets one empty response unasked, even if the revision then comes whole.

**The test** is `TestIdleWatchesAreToldWhereToResumeBeforeALargeRevision`.
