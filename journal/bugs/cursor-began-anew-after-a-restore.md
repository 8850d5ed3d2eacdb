# A cursor began anew after a restore

**Found by** reading the fix for [lapsed cursors](bug-late-calls-on-cursors.md).

**How it showed.** A reader creates its cursor at each start, saves no positions, and ignores `new`. After a restore or a failover it got a new cursor, and never saw the changes that it had yet to read.

**The cause.** Backups left out the record that has the cursors.

**The fix.** A manifest has each cursor's name, span and owner, also of those that have lapsed. A restore, a standby's round and the restore of a salvage enter them as lapsed, so a create fails until the name is dropped.
The times are left out, or each advance would have an idle following backup write a manifest. A standby forgets a name that its source has dropped. A cursor that was made in the new cluster before its restore lapses too.

Release 0.4 ignores the record, which a salvage always had. So only the new cluster needs version 5.

**The cost.** A reader that does heed `new` stops too, until its cursor is dropped. It needs that code for a lapsed cursor anyway. A manifest grows by some tens of bytes for each cursor.

**The tests** are `TestReaderOfARestoredClusterIsToldThatItsCursorIsGone`, `TestRestoreDropsEarlierCursors` and `TestAdvanceChangesNothingForABackup`.

**What is left.** A cursor that is younger than the restored backup, or whose backup release 0.4 wrote, left no trace there. Its name looks like a new reader's, and only `new` tells the reader.
A following backup writes a manifest in the round after a cursor is created.
