# A restore dropped audit entries that its cluster still had

**Found by** the independent test of the fixes to backups, as `restored-trail-after-splits` and `restored-trail-after-archival`.

**How it showed.** Under a following backup, one caller deleted a span, and another then deleted 4,500. The cluster's trail kept the first, and the restored one did not. 800 splits pushed out a merge likewise.

**The cause.** A chain's manifests together have more entries than a trail holds. A restore cut them down twice, to 4,096 and then to each trail's room, and both times dropped the oldest. A cluster drops those of its busiest caller.

**The fix.** Both cuts use the cluster's own trim.

**The cost.** None.

**The test.** `TestRestoredTrailKeepsARareEntryBehindAFlood`.
