# A forced removal beside a disk that was known to be old

**How it showed.** A and B acknowledged a write that C missed. B was restored from a copy, and A stopped. C had heard B get further than the copy, yet `seam node remove --force A` went through without a word, and the range answered with the old value (P2, P12, X5).

**The cause.** A range allowed for one old disk whether or not another voter was gone, though a voter that is gone has forgotten everything. And the command did not ask about old disks.

**The fix.** A range counts no disk that is known to be old beside a voter that is gone. That also covers a disk which is restored after the removal.
A waiting replica reports the old disks that it knows of, and the command refuses, since a removal cannot be undone and A may yet return.
The wait names `seam init --force` on the old node, which [gives the writes up](bug-accepted-old-disks.md). That needs every node, so the refusal names `seam range recover`.

**The tests.** `TestForcedRemovalBesideADiskThatIsKnownToBeOldLosesNoWrite` and `TestDiskThatIsRestoredAfterAForcedRemovalGivesNoAnswer`. The mutants are `force-beside-an-old-disk` and `forgetful-and-gone`.

**What it cost.** A second command in that case. A range that still lists a gone voter also needs it after a restore, even if its third voter happens to have every write. Replicas report a new field.

**What is left** [cannot be decided](../decisions/undecidable-disks.md#x5-a-forced-removal-beside-a-rebooted-disk).
