# No first backup could be made through a node without the mount

**Who found it.** The independent test of the fixes to backups.

**How it showed.** With that node first among the endpoints, every backup to a new place failed, and blamed the healthy nodes.

**The cause.** Only the node that was asked claimed a place, and it did so on its own disk.

**The fix.** If that node fails, it asks the others to claim. An owner may also claim an empty place that most nodes share, unless its job follows and has a full backup.

**What it costs.** The node without the mount may be left with a file `cluster` on its own disk.

**The tests.** `TestFirstBackupNeedsNoMountOnTheNodeThatIsAsked`.
