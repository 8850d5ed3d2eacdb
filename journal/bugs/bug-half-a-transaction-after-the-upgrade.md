# Half of a transaction was told that it had committed, after the upgrade

It was in no release.

**How it showed.** Five nodes of 9dd52c34 made 60 transfers while one was down. Two others were then lost, and `seam range recover` rebuilt their ranges.
Two transfers kept their debit and their record, and lost their credit. The old program answered their repeats with "outcome unknown". After the upgrade they exited with 0.

**The cause.** At every repeat, the old coordinator asked each of the transaction's ranges whether a recovery may have taken its part. [The conversion](../decisions/old-folders.md) drops what the ranges knew of that, and kept the records.

**The options.**

| option | what is wrong with it |
| --- | --- |
| Each range keeps the interval that it lost, and a repeat asks as before. | The live code, merges and backups would carry it for ever. `RequestStatus` has no legs to ask. |
| Hide only the outcomes later than the earliest loss. | No store is sure to know every loss. An idle range's begins at its last write, so little would be saved. |
| Spare transactions that held no key. | Their range may have split since, and lost one half. |
| **Hide the outcome of every attempt from before the last recovery's era.** | Whole transactions lose their answer too: in a second such run all 60 got "outcome unknown", where the old program gave 2. |

None pays twice, and no clock decides which are hidden. Whoever waits for `request.keep` after a recovery, as the guide says, loses nothing.

**The test.** `TestOldFoldersOpenWhole` requires "outcome unknown" for those transactions, and the first answer for all later ones. The mutant is `outcome-before-a-recovery`.
