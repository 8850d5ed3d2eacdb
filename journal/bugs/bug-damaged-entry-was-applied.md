# A replica applied an entry that it knew to be damaged

**Who found it.** It was what [an earlier fix](bug-damaged-entry-outvotes.md) had left, and the list of known wrong answers named it.

**How it showed.** With one bit of a write flipped in a follower's memory, that replica logged an error, applied the entry, and served the wrong value until the next check. An entry that changed a range had no checksum at all.

**The cause.** The checksum was only used to discount the replica's opinion.

**The fix.** An entry that fails its checksum is never logged, sent or applied.

| where it is found | what follows |
| --- | --- |
| as it arrives | The follower drops it, and the leader sends it again. |
| in a leader's log, as it is to be sent | The leader halts, since no follower would take it. |
| in a replica's log, as it is to be applied | The replica halts. If the fault was only in memory, a restart cures it. |

At cluster version 3, changes have a checksum too, under a new first byte. No replica can now apply a damaged entry, so the source that such replicas shared is gone.

To halt on arrival as well was simpler, but one flipped bit would then have cost a replica until an operator came.

**The cost.** Five bytes in each change, one more CRC of each entry on a follower, and one on the leader for each follower.

**The tests.** `TestEntryThatIsDamagedOnItsWayIsSentAgain`, `TestChangeThatIsDamagedOnItsWayIsSentAgain` and `TestReplicaHaltsAtADamagedEntryInItsOwnLog`. The tests of checks had used this bug to make a replica wrong, and [now give the entry a new checksum](../reviews/changed-fault-tests.md#entries-that-are-damaged-on-purpose).
