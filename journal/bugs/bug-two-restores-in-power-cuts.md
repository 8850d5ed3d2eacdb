# Two disks that were put back in separate power cuts stop the cluster

This bug is open.

**Who found it.** It was [admitted](../decisions/lost-majority.md) when the verdict on old copies was designed. Its name is `two-restores-in-power-cuts`.

**How it showed.** One old disk was put back during a power cut, and another during a later one. Nothing was lost, since the other voters made up for each. Once a fourth node showed both to be old, every node refused requests until a salvage.

**The cause.** The verdict counts the stores that have been mistaken for sound, whenever that was. Two can lose a write only if one quorum rested on both.

## The attempt that failed

A leader stamped each note of trust, and two disks counted only if their stamps showed that one quorum may have had both. That ended this outage.
But it took a quorum's other voters for sound, when they are only not proved old. [Four old images then went on serving](bug-old-copies-in-two-quorums.md), so it was taken out.

To forgive the first disk once its ranges have recorded it would not do either. That misses a second from the same power cut, whose proof comes late.

**The expected failure** is `TestTwoRestoresInSeparatePowerCutsNeedNoOperator`.
