# The console called a stale standby healthy

**Found by** an outside trial of a ledger.

**How it showed.** The page said "Healthy" while status said "BEHIND" and the alert fired. It stayed green above a failing backup too.

**The cause.** It looked only at nodes and ranges.

**The fix.** It names a standby or a closed cluster, and shows the sentence that status has. That, a successor or a failing backup makes it "Degraded".

**The test.** `TestStandbyIsNamedAndSoIsItsTrouble`.
