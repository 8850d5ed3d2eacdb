# Old images went on serving, since their ranges had different leaders

**Who found it.** The independent test of the Raft fixes (`old-copies-in-two-quorums`). No release had it.

**How it showed.** Old images of four nodes were started together. A fifth node returned, and could prove two of them old. All four went on serving old values and taking writes, against D8 and B16.

**The cause.** [A fix for an outage](bug-two-restores-in-power-cuts.md) counted two old disks only if one quorum may have had both. These two were in different ranges, whose other voters were old too, though nothing proved it.

**The fix.** That change was reverted whole. Any two disks that were mistaken for sound stop the nodes again.

**The cost.** `two-restores-in-power-cuts` is open again.

**The test** is `TestBackupsInDifferentQuorumsAreOutdated`, which fails at the commit that was reverted. The finder's script was run again on real processes.
