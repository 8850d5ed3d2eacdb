# Gathering could fill the disk, and then kept the room

**Found by** [a reviewer](../reviews/attack-on-log-7-and-value-files.md), by reading.

**How it would show.** A disk fills while its store is freeing dead values. The store goes on copying into the room that is kept for the logs and flushes, and the next flush that finds none stops it.
In the test the copies passed the end of the disk by 1.4 MB, where 1 MB was to stay free.

**The cause.** A round was sized once, to an eighth of the room. Its files usually span all the keys, so it frees none until its last piece, and it may pause for any time between pieces.
A value file whose write met the end of the disk was also removed without being closed, since Pebble's syncing file does not close after a failed sync. Its blocks stayed taken until Go finalized it.

**The fix.** A round goes on only while there is room for two more pieces, and is otherwise sized again. The writer closes the sealed file itself.

**The tests.** `TestGatheringLeavesTheRoomThatIsKeptFree` and `TestValueFileThatFillsTheDiskIsClosed`.
