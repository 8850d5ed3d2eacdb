# A restored cluster repeated a refusal from after its time

**Found by** the independent test of backups.

**How it showed.** After T a bad write spoiled a balance, and a payment was refused as the value was no counter. After a restore to T, the repeat was refused for a value that the cluster had never held.

**The cause.** The record of such a refusal had no timestamp, which a backup takes for "before any time".

**The fix.** From cluster version 3 the record has its timestamp. For older records and backups, a restore goes by the record's stamp, which is at most a moment later.

**The cost.** An old refusal from the last moment before the time may be left out, and its repeat is then judged anew.

**The test.** `TestImageHasNoLaterRefusal`.

`TestRestoreHasNoRefusalFromAfterItsTime` plays it on real nodes.
