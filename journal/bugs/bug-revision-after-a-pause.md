# After a pause, a transaction got a revision that a double prints wrongly

**Who found it.** The independent test of the core.

**How it showed.** Just after a node woke from a pause of 2 s, at a low load, an etcd `Txn` got the revision 1799475875281984001. JavaScript and jq print that as the revision before the write.

**The cause.** A range that is over half a second ahead of the clock gives up round timestamps, so as not to be slowed. The coordinator judged that by its own clock, which is behind after a pause.

**The fix.** `CommitAt` now gives only timestamps that a double holds, however far they are ahead of the clock.

**The test** is `TestTimestampIsRoundThoughTheCoordinatorsClockIsBehind`.
