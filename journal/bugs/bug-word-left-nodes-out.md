# The word for old disks went ahead without nodes that were serving

**How it showed.** A tester of the operator's tools found it on real processes. A cluster of three was backed up, grew to five, and had its three folders put back. The two later nodes kept those out, as a copy.
`seam init --force` was taken all the same. Both sides then acknowledged writes to the same keys, and a current read through one missed a write to the other (P2, P3).

**The cause.** The word needs every store that is not gone. But it looked only at the nodes that status lists, and the backups knew the later two by their IDs alone. Status said that those were "wiped or never arrived".

**The fix.** The word asks every store that `seam range recover` would, and is refused while one is silent (`admin/forfeit.go`). Its refusal and `seam status` say that such a store may be running, and must be stopped before it is removed.

**The test** is `TestWordIsRefusedWhileANodeThatTheBackupsNeverKnewIsLeftOut`, which failed five runs of five without the fix. The mutant is `word-needs-every-store`. In the tester's script the word is now refused, and no answer is wrong.

**What it cost.** A store that was wiped, or that joined after the backups, must be declared gone before the word. An operator who declares a running one gone still gets two sides, since the backups cannot reach it to check.

**A changed test.** The case "by a stranger" of `TestBackupsStopServingOnceTheyAreShownToBeOld` now declares the stranger gone before the word, as its other case already did. Its assertions are the same. A tester who did not write the change found it as strict.
