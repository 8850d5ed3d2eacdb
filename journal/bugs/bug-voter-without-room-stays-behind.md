# A voter with no room for a snapshot, and nowhere to go, stays behind

This bug is open.

**Found by** the fixer of [the case in which another store has room](bug-no-room-for-a-snapshot.md). It is the known issue `voter-without-room-stays-behind`, and costs no data.

**How it shows.** The voter refuses every snapshot, so its range has one working voter fewer, and deletes do not reach its disk.

**The cause.** A snapshot is staged beside the old copy, which goes only once the new one is whole (R14).

**An attempt that failed.** The leader split any range whose voter had refused for want of room, down to pieces of 64 KiB. The first piece's snapshot then clears the old copy, by the usual rule for a missed split (R16), and that makes room for the rest.
In these simulated runs of a minute, the old copy took 177 kB, the reserve was 256 KiB, and the free space followed what the voter stored.

| the range now | free | as it is | with splits |
| --- | --- | --- | --- |
| the same size | 256 KiB | behind | caught up, in 5 ranges |
| the same size | 120 KiB | behind | behind, since an exhausted store is offered no snapshot |
| six times the size | 256 KiB | behind, with its old copy and its room | behind in all of 43 ranges, with its disk exhausted |

So it helped only a disk that is full but not exhausted, and one that has fallen behind for want of room is exhausted. Where the data does not fit, it did harm. It was dropped.

To help an exhausted store, its old copy must go before any of the new one comes. If other files then take the room, the range has lost a copy that a salvage might need.

**The test** is `TestVoterWithNoRoomForASnapshotCatchesUpWithNowhereToGo`, which is expected to fail.
