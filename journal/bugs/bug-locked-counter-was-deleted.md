# A start that found the sync counter locked deleted it

**How it showed.** A tester who attacked [the fix of the counter's peak](bug-old-copy-lowered-the-counter.md) found it on real processes. Backups of two nodes were each started for a second, on the machines where those nodes ran.
When the backups were later put back, they passed for sound with no reboot, and acknowledged writes were lost (P2, P9). A node that was killed as it started, and restarted at once, also lost its counter.

**The cause.** A store that cannot raise its counter deletes it, and that included one which another process had locked. That process went on raising a file that was gone. A killed process's lock can also outlast it, by up to 80 ms where that was measured.

**The fix.** A start waits a second for the lock. If it is still held, the counter is another process's, and stays. The copy then runs without one, and is judged as a copy on another machine is.

**The tests** are `TestCopyThatStartsBesideARunningNodeLeavesItsCounter` and `TestCounterIsTakenOverOnceItsLockGoes`. The mutant is `counter-in-use-stays`.

**What it cost.** Such a copy starts a second later, and stops up to a second later.

**The attack.** A tester who did not write the fix saw the first scripts pass, with 120 quick restarts, and found a regression. If a hung node was killed only after its backup had started beside it, the dead process's count stayed.
An honest restart was then taken for an old copy. Now a process that found its counter in use deletes it once that is free, as `TestCounterThatWasInUseGoesOnceItsProcessHas` shows.
Such a process has no counter, so its machine counts as having rebooted. A disk that a word then gives up is not known to be old if it is put back, as after any reboot.

## A word after a reboot

The same tester found that an operator's word put the peak out of reach only if there was one. After a reboot there was none, so the disk that was given up could be put back, and served its old data.
The word now always does so. The test is `TestDiskThatAnOperatorGaveUpAfterARebootGivesNoAnswer`. After any word, a copy that is started by mistake makes the newest disk seem old, until the next reboot or word.
