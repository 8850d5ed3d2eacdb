# The fourth node of five was never ready

**Who found it.** The independent test of the operator's tools.

**How it showed.** With `replicas=5` in three zones, two lost disks were replaced one at a time. The first new node failed `/readyz` until the second was started, so a rollout that waited for it hung.

**The cause.** A new store is ready once every range has all the voters that the stores allow. That was taken to be four. But a range stays at three if a fourth voter would make it depend on one zone or machine.

**The fix.** Placement itself says how many voters its stores allow (`Cluster.MostVoters`). It costs nothing.

**The test** is `TestNobodyWaitsForAFourthVoterThatWouldWeakenARange`.
