# An opened standby differed from its backup

**Found by** two outside tests of the operator's tools and of recovery.

**How it showed.** A standby was set up before a restore filled the real cluster, and opened with 1 key of 1,001. So did the standby of a standby. Others kept a value that the real cluster had mended, or mixed a drill's writes with the real ones. Status called each current.

**The cause.** A whole round sent every version, and a range dropped those beneath its GC threshold or beneath a later version, as late repeats. Nothing compared the result. A round also took changes that merely overlapped its time, which a copy of the cluster may have written.
By reading, the doubt of a salvage that was restored beneath a standby never reached it.

**The fix.** A whole round [reads the ranges back](../decisions/standby.md#a-source-whose-past-changes), keys and request IDs, and records a difference that it cannot remove. The standby then opens only `--as-it-is`. Changes must begin just where the last round ended.
The entry that begins a whole round brings the backup's doubt. Nodes refuse a whole round to the command of 0.4, which would not heed a difference.
A standby that 0.4 has taken through a whole round may differ already. Its ranges' floor shows that, and it is compared once.

**The cost.** A whole round waits until every node of the standby runs 0.5. It logs only what differs, where it logged all the data.

**The test.** `TestStandbysOfARewrittenClusterInStorms`, `TestAStandbyThatCannotEqualItsBackupSaysSo`, `TestTheDoubtOfARestoredSalvageReachesAStandby` and `TestStandbyOfAClusterThatIsRestoredOpensOnlyAsItIs`, with eight mutants.

**Later.** An independent test took away the full backup's data before that one comparison. `seam open` rightly refused, but at times blamed the nodes' views of the place.
Every fourth try looked for a newer full backup, found nothing, and cleared the error. The opening now keeps the last error until the standby moves (`TestStallKeepsItsCausePastAStepThatFindsNothing`).
`TestOpenNamesTheFileThatItsComparisonLacks` runs the whole case, but passed three times in three without the fix, since that depends on which try is the last.
