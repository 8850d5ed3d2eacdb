# A disk that was restored after another was shut out

**How it showed.** Three real nodes were restored from `cp -a` copies, wiped, damaged and rebooted at random, one fault at a time. In each of four storms, within 70 faults, a restored node took its peers for copies and kept them out for good (P12).
The other two went on, and nothing was lost.

**The cause.** The copy had been made while its node was stopped for a reboot, so no peer heard that incarnation get any further. Such a disk [knows itself to be old](f31-restored-disk-never-rejoins.md) by a later tenure of its store that begins just where it ends.
But once the store has been restored from an earlier copy, or has lost `PEERS`, its tenure no longer has that count of syncs. The count is then only in the record's list of lost incarnations, where `shownOld` looked for a higher one alone.

**The fix.** Both cases go by the most that the store was heard to reach, wherever the record has it. A peer that has heard less than the disk holds is vetted as before.

**The test.** `TestRestoredDiskBelievesNewPeersAfterAnEarlierRestore`, and the mutant `old-disk-believes-lost`. The four clusters became whole when they were started again with the fix, and five more storms, of some 550 faults in all, shut nobody out.

**What it cost.** An original that reboots after an older copy has taken its place now believes the first peer that heard all of its syncs. It is then nobody's heir, like any disk that believes itself old.
