# Two disks that were put back in separate power cuts stopped the cluster

**Who found it.** It was [admitted](../lost-majority.md) when the verdict on old copies was designed. Its name was `two-restores-in-power-cuts`.

**How it showed.** One old disk was put back during a power cut, and another during a later one. Nothing was lost, since the other voters made up for each. Once a fourth node showed both to be old, every node refused requests until a salvage.

**The cause.** The verdict counted the stores that had been mistaken for sound, whenever that was. Two can lose a write only if one quorum rested on both.

**The fix** is in `membership/outdated.go`. A process stamps each note of trust with the time at which it started, and a trust keeps the span of its stamps. A quorum puts the same stamp on all its notes, and commits nothing until they are lodged.
So two trusts whose spans do not meet were never in one quorum. The clocks need not be right for that: wrong ones can only make spans meet, and the nodes then refuse as before.

To forgive the first disk once its ranges had recorded it would not do. That misses a second from the same power cut, whose proof comes late.

**The cost.** A trust has two more fields. After a power cut, a leader lodges its notes again if another's stamp has widened them meanwhile.
Notes from before cluster version 3 have no stamp, and count as sharing a quorum with any other. So do all notes in a salvage's report.

**The tests** are `TestTwoRestoresInSeparatePowerCutsNeedNoOperator` and `TestBackupsAreOutdatedOnlyIfOneQuorumMayHaveHadBoth`.
