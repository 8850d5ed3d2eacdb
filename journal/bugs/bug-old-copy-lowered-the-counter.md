# One old copy erased the proof against the next

**How it showed.** A tester who attacked the fixes for old disks, on real processes, put two of three nodes back to an early backup. They rightly waited. It then put in a later backup, which was old too, and the cluster served it.
Acknowledged writes were lost, with no reboot and no operator's word (P2, P9, P12).

**The cause.** A copy noted that it was old only in its own folder, and then lowered the machine's sync counter to its own count. The next copy had more syncs than that, so it looked like a reboot.

**The fix.** The counter keeps the count that a copy displaces, as its peak (`store/identity.go`, which the simulator runs too). A disk that holds all of the last run goes on as before, so a copy that has caught up restarts without a wait.
Any other disk is old if it is short of the peak. So every disk that was known to be old before still is.

The same flaw had a second form. After `seam init --force` for the copies, the disks that they had displaced could be put back. These had more syncs, and passed for sound without the writes that the copies had acknowledged.
The word now puts the peak out of reach (`Store.Prevail`).

**The tests** are `TestOldDisksGiveNoAnswerThoughOlderOnesRanBeforeThem` and `TestDisksThatAnOperatorGaveUpGiveNoAnswer`. The mutants are `counter-keeps-its-peak` and `displaced-disk-is-old`.

**What it cost.** The counter's file is eight bytes longer. A file of the former length keeps its count, and an earlier version takes the longer one for blank, as after a reboot. Nothing in the folder or on the network has changed.
Suppose that a machine runs on a restored disk which is short of the peak, or had the word. If another copy is then started there by mistake, the restored disk counts as old when it is put back, until the machine reboots.
The runbook no longer advises a reboot before the newest disk is started, since that erases the peak.

**Why this does not fix [`copy-outran-the-newest-disk`](bug-newest-disks-seemed-old.md).** That needs the opposite step: to pass over a copy's syncs for a disk that has reached the peak. But a range may have taken the copy in, with no word,
and counted it in full. The counter is then this machine's only proof that the displaced disk lacks those writes. A copy cannot tell in time that its acknowledgement has counted, so the range waits.

**The attack.** A tester who did not write the fix saw the first script pass, and found [two older ways around it](bug-locked-counter-was-deleted.md).
