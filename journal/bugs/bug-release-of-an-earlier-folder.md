# A release went to an earlier folder of the same store

This is fixed. It could delete the last copy of writes that had been given up, which the guide says is left to an operator.

**How it showed.** In a review of [the fix that labels damaged stores](bug-replaced-but-not-gone.md), and then in a test. A store was set aside as damaged, and an operator put its backup in its place. Later that was damaged too, and
replaced. The release went to the first folder, whose place the backup had taken, and the second was kept for ever.

**What caused it.** The label had only the store's ID, which both folders share. The proof is of one start of that store.

**How it was fixed.** The label names that start too.

**Which test shows it.** `TestDamagedStoreWhosePlaceItsBackupTookIsNotReleased` fails without the fix.

**What it cost.** Nothing but a second word in the file `STORE`.

## A second reader

**It holds**, by reading; no new test was run. Two folders can still share a label, if a backup was made during the store's last start and never ran. But then the backup took nobody's place, and has no write that the other lacks.
A backup that did run has a later start, even if it could not save `PEERS`. The peers then know that one to supersede the label's, and nothing is released.
