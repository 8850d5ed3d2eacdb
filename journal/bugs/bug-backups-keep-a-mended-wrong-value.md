# Backups kept a wrong value after its replica was mended

**Who found it.** The independent test of the operator's tools.

**How it showed.** A backup read a replica that bad memory had changed. The cluster found and rebuilt it. A new backup then succeeded, and restored the wrong value.

**The cause.** Changes were added to the old full backup, and a repair is no change.

**The fix.** The entry with a verdict has the range note its closed timestamp, which splits and merges carry on, and each page of changes gives. A job whose full backup is no later than that begins a new one. A message from the node to the job would have been simpler, but is lost if the node dies.

**What it costs.** It needs cluster version 3. Until `seam upgrade`, pass `--full` after a divergence. Backups from before the verdict may still hold the wrong value.

**The tests.** `TestBackupIsFullOnceAReplicaThatItMayHaveReadIsFoundWrong`.
