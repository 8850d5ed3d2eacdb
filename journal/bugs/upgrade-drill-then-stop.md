# A stop hid what a drill of ef3e152a had written

**Found by** the independent test of the fixes to backups.

**How it showed.** A drill of ef3e152a wrote to the real place. The real cluster was upgraded, stopped its job and backed up there, with no fork. A restore of the drill's time gave its state.

**The cause.** Those manifests name no author, and the stop forgot the job's times.

**The fix.** The stop of a job that has no author records how far it had got, and when it was stopped. A manifest without an author between the two is a copy's, unless another of the place's jobs may have written it.

**The cost.** The system keyspace has one more record, of up to 32 places.

**What remains.** A stop that a node of ef3e152a handles records nothing, and the record goes by the place's name.

**The test.** `TestStopDoesNotHideACopyOfAnEarlierRelease`.

**Leads from a second reader,** none reproduced. Moving a folder of ef3e152a's later backups to the name of a stopped job may record a false fork. So may the loss of a backup's audit entry in a salvage of the first range.
A restore or a prune now reads distant manifests, so one that cannot be read may fail it.
