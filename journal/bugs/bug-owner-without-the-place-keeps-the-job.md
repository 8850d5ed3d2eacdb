# A node that could not write to the place kept the job

**Who found it.** The independent test of backups.

**How it showed.** The folder turned read-only on the owner alone, and the backup stood still until that node was killed.

**The cause.** An owner gave way only if its round hung, and not if it failed quickly.

**The fix.** On any failure of the place, the owner gives the job up, and stands aside while the others try. A single backup fails only after as many tries as there are nodes, up to five.

**What it costs.** A place that refuses every node is reported as failed a few seconds later.

**The tests.** `TestBackupPassesToANodeThatHasThePlace` and `TestAFailingPlaceIsTriedOnOtherNodesAndATroubledOneOutwaited`.
