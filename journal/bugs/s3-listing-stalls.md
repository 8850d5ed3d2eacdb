# A listing that stalled hung its command for good

**Found by** the independent test of the fixes to backups.

**How it showed.** S3's answer to a listing stopped partway, with its connection open. `verify`, `prune` and `restore` had not ended after 200 s.

**The cause.** Only reads and writes had a time limit.

**The fix.** Any answer that pauses for a minute fails, and its request is repeated.

**The cost.** None.

**The test.** `TestAnswerThatStallsFailsAndOneThatIsSlowDoesNot`.
