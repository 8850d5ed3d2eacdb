# A repeat paid twice after a restore into a cluster that had forgotten a request ID

**Found by** the independent test of the operator's tools.

**How it showed.** A standby had taken one write with a request ID, and forgotten that ID. A backup with a longer `request.keep` was restored into it, and repeats of the backup's older requests applied again.

**The cause.** A range ignores the records up to its request threshold, and a restore only raises that.

**The fix.** The check of the files finds the backup's oldest record, or doubt. Once every range is closed, the restore refuses if any has forgotten that time, and reopens them, [unless those IDs have expired anyway](standby-refuses-expired-ids.md). A range forgets nothing while a restore has it closed.

To lower the threshold would spare the operator a new cluster. But a collection that is under way would still drop the loaded records, and snapshots rely on a threshold that only rises.

**The cost.** Such a standby must be emptied and founded anew. A leader of ef3e152a does not tell its threshold, so the check needs upgraded nodes.

**The test.** `TestRestoreRefusesAClusterThatHasForgottenLaterRequestIDs`.
