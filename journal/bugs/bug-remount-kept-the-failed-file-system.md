# A test's remount brought back the failed file system

**How it showed.** `TestDisksThatRefuseWritesForAMomentKeepTheirStores` failed once on a crowded machine. Its file system was still read-only after the remount.

**The cause** is in the test. A process that makes a mount namespace copies every mount, and so keeps the file system alive after the test has unmounted it. Mounting the same device then gives the same failed file system.
With a namespace made every 0.7 s, `TestFailedSyncThenPowerCutLosesNoWrite`, which always remounts, failed so in one of two cases. The first test remounts only if ext4's journal meets the fault, which did not happen in that trial.

**The fix.** A remount takes a new loop device. The old file system has failed, and writes nothing more. Both tests then passed beside such namespaces. Their faults and demands are as they were.
