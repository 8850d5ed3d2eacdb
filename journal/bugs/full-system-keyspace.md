# A full system keyspace dropped audit entries and stopped backups, in silence

**Found by** an outside test of rights and limits.

**How it showed.** A cluster had 64 expiry policies with long prefixes, 120 cursors and 60 pins, each within its limit, and a long life had filled its audit trail.
`seam del-range` then succeeded and left no entry, then or later. With the last few bytes gone, a following backup stood still. Nothing was logged.

**The cause.** The records had 256 KiB in all, and the trails' rooms took 216 of that. The other kinds could need far more than the rest. An update that did not fit came to nothing, as it must on every replica alike.
The writer of the trail took the lack of an error for success, and a backup's owner dropped the error that it got.

**The fix.**

- The records may take 1 MiB, which is over the sum of all their rooms. The bound is part of applying an entry, so the first range's leader names it in the entry, from version 5 on, and only if the old bound would not do.
- The writer of the trail looks for its entries in the answer, and keeps them until they are there. Meanwhile one caller's are folded together, and `seam audit` prints the rest with a warning. The first fix had it fail, which an independent test found.
- A node that finds no room for any update logs an error. That can still happen at version 4, and the error then says to run `seam upgrade`.

The other way was to let the trails give way to the rest, which needs no new format. But the trail would then keep fewer entries than the manual says, and a standby takes whole trails in one update, which no trim may touch.

**What it cost.** A new field in a log entry. Every change saves all the records, so it costs more in a cluster that uses the new room.

**The tests** are `TestRecordsMayTakeMoreThanBeforeVersionFive`, `TestEntryThatFindsNoRoomWaitsAndIsReported` and `TestRoomsAddUp`, and the mutant is `audit-entry-waits-for-room`.
