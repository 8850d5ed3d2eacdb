# A standby refused a backup whose request IDs had all expired

**Found by** the independent test of [the fix for a standby's forgotten IDs](restore-longer-keep.md).

**How it showed.** Two clusters had the same `request.keep`. The standby had forgotten one write's ID, and refused an older backup, though the source had forgotten that backup's IDs too.

**The cause.** The check compared the standby's threshold with the backup's oldest record, and not with how long that was owed. The backup did not say, if `--set` had given the setting.

**The fix.** A manifest has its writer's `request.keep`. The restore goes ahead if all that the cluster has forgotten is at least that old. It also raises the ranges' call threshold, so that a call which began while such an ID was owed is not taken for a new one.

To judge by the standby's own setting needs no new field, but pays twice if the source had a longer `--set`.

**The cost.** One more field in a manifest. A salvage and a backup of an earlier release lack it, so they are still refused. If the source's nodes differ in the setting, the writer's counts: any of them may lead a range, so only the shortest was ever sure.

**The test.** `TestRestoreTakesAClusterThatHasForgottenOnlyExpiredRequestIDs`.
