# A restored cluster gave out timestamps that the old one had used

**Found by** the independent test of the operator's tools.

**How it showed.** The old cluster's time was a minute ahead. After a restore to an earlier time, a consumer resumed from its old checkpoint with no error, kept a write that was gone, and missed a new one.

**The cause.** History began after the restored time and the clocks. Later manifests in the place showed that the old cluster had got further.

**The fix.** History begins after every manifest in the place. A second reader showed that this also carried over a jump of a year, which a restore had been the only way to undo.
So it holds only up to two hours past the clocks and the restored time. Beyond that the restore warns, and the old checkpoints are refused as the future until time reaches them.

No file shows how far a cluster got after its last backup, and if its time was ahead then no clock does. A bare timestamp cannot tell the two clusters apart, so no fix is possible for that.
A consumer must start afresh after a restore, and `Config.Cluster` makes the Go client insist on it.

**The cost.** The new cluster's time may be up to two hours further ahead.

**The test.** `TestRestoreGivesOutNoTimeThatTheOldClusterReached` and `TestRestoreUndoesAJumpOfTheClocks`.
