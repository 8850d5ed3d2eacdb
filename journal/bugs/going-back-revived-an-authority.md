# Going back to 0.4 and upgrading again revived a revoked authority

**Found by** an outside test of the second fixes to revocations.

**How it showed.** A node tried the new release, and went back. An authority was then revoked by a list in which it followed its holder. After the next upgrade, its other holders wrote again.

**The cause.** Only a folder without `revocations.pem` counted as last run by 0.4, which reads such a list [in another way](../decisions/revocations.md#what-an-entry-ends). The trial had left that file.

**The fix.** Each opening by 0.4 makes the folder `store/staging`. This release stages its snapshots in `store/staged`, and removes the other as it opens the store.
Before that, a node that finds it revokes what 0.4 did, and saves the result.

A revocation spreads and is permanent, so the trace must never appear by accident. That ruled out the other traces, which were only weighed.

| option | why not |
| --- | --- |
| A mark in `LOCK`, which 0.4 truncates | So does a start of this release that is killed at once, or a second one on the same folder. |
| The store's incarnation in `revocations.pem` | The two are written at different moments. |
| The old reading for as long as the cluster is at version 4 | A holder's whole file would again revoke its intermediate, and now for good. |

**The cost.** If a node is killed amid a snapshot and then goes back, the staged files stay until its next upgrade.

**The test** is `TestAuthorityThatRelease04RevokedAfterATrialStaysRevoked`, which runs that release.
