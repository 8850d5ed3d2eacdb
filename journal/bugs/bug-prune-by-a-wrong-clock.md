# One wrong clock pruned all backups but the last

**Who found it.** The independent test of the operator's tools.

**How it showed.** On a machine whose clock was a month ahead, `prune --before -168h` deleted backups that were seconds old.

**The cause.** A time ago was counted from that machine's clock alone.

**The fix.** It counts from no later than a minute after the latest backup. Without that minute, a short time ago could never prune up to the latest full backup.

**What it costs.** A place whose backups have stopped keeps its last stretch, until a prune is given a date.

**The tests.** `TestPruneCountsBackFromTheLatestBackup`.
