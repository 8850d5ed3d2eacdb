# A restore dropped all the backup's policies if the new cluster had one

**Found by** the independent test of backups.

**How it showed.** The backup had five replicas for `acct/`, and the new cluster a policy for `jrnl/`. After the restore `acct/` had three, and nothing said so.

**The cause.** `Import` took the policies only if the cluster had none.

**The fix.** The two lists are merged by key. The new cluster's prevails only where both give a number of replicas, or both a zone. If the result is too large, the restore fails before it loads.

**The cost.** None.

**The test.** `TestImportedPoliciesGiveWayOnlyWhereTheClusterHasItsOwn`.
