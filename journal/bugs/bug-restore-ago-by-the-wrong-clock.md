# A restore counted a time ago by the operator's clock

**Found by** the independent test of the operator's tools.

**How it showed.** In a cluster whose time was 20 s ahead, `seam restore --prefix acct/ --at -4s` wrote a balance from 24 s before. Status called a backup 0s old for as long.

**The cause.** Both used this machine's clock, where reads use the cluster's.

**The fix.** They use the cluster's. If the place has times that are ahead of that too, a time ago is refused, since it would mean an earlier state than was meant.

**The cost.** None.

**The test.** `TestRestoreGivesOutNoTimeThatTheOldClusterReached`.
