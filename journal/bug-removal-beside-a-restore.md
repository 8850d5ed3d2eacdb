# A forced removal beside an unseen restore lets a repeat pay twice

This is open, as the known issue `removal-beside-a-restore`. It gives a wrong answer, but only after a range has lost its majority: one disk is lost, and another is restored from a copy.

**How it shows.** C has a payment in one range, and lacks the record of its request ID in another. A dies. B is put back on an older disk across a reboot, and C has not heard it get further.
`seam node remove --force` on A is allowed, and the ranges go on. The repeat pays again and is told of success, though its ID has a date (P25, P34).

**The cause.** The removal gives up writes, and leaves no gap. So no range knows that it may have lost anything.

**Why it is not fixed.** The loss itself [cannot be seen](undecidable-disks.md#x5-a-forced-removal-beside-a-rebooted-disk), so no design answers the repeat both after a mere reboot and after a restore.
But the second payment can be avoided: the removal could be [a forfeit](bug-accepted-old-disks.md) whenever a range waits beside a rebooted disk, and the repeat would then get an unknown outcome.
In the usual case, a power cut that kills one machine, that would restart every store, end all history, and leave every earlier transaction unknown for good, although nothing was lost.
A gap in only the ranges that waited would cost less. Neither was attempted.

An operator who knows of the restore can stop B, and name both nodes to `seam range recover`, which leaves gaps.

**The test** is `TestRepeatPaysNothingTwiceAfterAForcedRemovalBesideAnUnseenRestore`, which is expected to fail. It paid twice in three runs of three.
