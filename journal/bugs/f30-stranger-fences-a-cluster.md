# One stranger's word stopped a whole cluster

**How it showed.** A node was killed as it joined a recovered backup, between saving `CLUSTER` and `PEERS`. When it later met the real cluster, every real node wrote `FENCED` and exited (P11, P51).

**The cause.** It had a later lineage, and no records that could show it to come from a copy. A lack of evidence passed the vetting.

**The fix.** A node believes that it was left behind only from a peer that knows the tenure of some store that it knows too. News comes whole, so such a peer has all the records by which it can be vetted.
Saving the two files in the other order would not have covered a `PEERS` that is lost later.

**The test.** `TestNodeKilledAsItJoinsABackupStopsNoCluster`.

**What it cost.** A node that really was left behind learns so only from a peer that has its records.

## A second reader

The guard was read against the other ways into `Vet`, and nothing was found. It only withholds belief, so it can cost no data. No existing test was changed.
