# A revoked certificate got in again

**Found by** an outside test of recovery. The manual had warned of it.

**How it showed.** A node that had honored a revocation restarted without `revoked.crt`, and the certificate wrote again. A new node that never got the file was the same. Nothing was logged.

**The cause.** A revocation lived only in that file, and in the running process.

**The fix.** A node saves every revocation that it has had in force, and peers even theirs out before they say anything else. [The decision](../decisions/revocations.md) has the options.

**The tests** are `TestRevocationOutlastsARestartWithoutTheList`, `TestRevocationReachesNodesThatLackTheList`, `TestNewsOpensAnewForARevocation` and `TestNodeNeverTakesUpARevokedCertificate`.
The mutants are `revocation-is-kept`, `revocation-before-all-else` and `revocation-spreads`.
