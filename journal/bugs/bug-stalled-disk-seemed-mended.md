# A hung disk seemed mended whenever the processor was busy

**How it showed.** On two crowded cores, `TestProbesAnswerWhileTheDiskHangs` saw `seam_disk_hung` at 1, and then `/readyz` said that all was well, while the disk still hung.

**The cause.** A store gives its disk up to three seconds longer when its own work has lately waited for a processor. It applied that anew at each look, so a delay that came after the verdict undid it.
The store then told its peers that it was healthy. By reading, nothing else could clear the flag while the disk hung.

**The fix.** While a disk is stalled, its allowance does not grow. `TestStalledDiskIsNotMendedByAWaitForTheProcessor` shows it. It cost nothing.
