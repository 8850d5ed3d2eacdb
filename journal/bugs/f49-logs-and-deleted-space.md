# The logs outgrew their setting, and deleted space did not return after a restart

**How it showed.** With one node down, another's Raft logs took two or three times `log.max-bytes`. And if a node restarted between collecting deleted keys and compacting
them away, the space stayed taken (P54).

**The causes.** The setting bounded the entries that were live. The files may hold twice that, and the spares could take three times the setting more. What was left
to reclaim was known only in memory.

**The fix.** Ranges now keep entries for absent followers only while half of the setting is live. The spares get three sixteenths at most, and the log copies more as its files
near the limit. After a start, the engine asks Pebble what the deletions in each older table would free, and reclaims that as it would have. Nothing new is stored.

**The tests.** `TestFilesStayWithinMaxBytes` and `TestSpaceReturnsAfterARestart` fail without the fix.

**The cost.** At the same setting, a follower that is away needs a snapshot after half as many bytes. After a restart old versions cannot be told from deleted keys, so
they are compacted as eagerly.

**What is left.** Entries that are not yet durably applied are never dropped, and the files are trimmed once a second. So a setting of less than a few seconds' writes is still passed, which is [a known issue](bug-logs-outrun-their-limit.md).

## A second reader

The fix was read, and no test was changed. A later review attacked both halves, and found nothing.

- Values of 4 KiB were deleted one by one, every fourth, under a span delete, and by one clearing or by eighty small ones. After none, one and three restarts, and beside other writes, the space came back in all fifteen cases.
- Fifty ranges logged entries of up to 128 KiB in bursts of up to an eighth of the setting, and the log was reopened now and then. In 2,400 rounds its files reached 97% of the setting at most.
