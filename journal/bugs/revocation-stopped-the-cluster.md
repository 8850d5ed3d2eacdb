# One revocation shut everyone out

**Found by** an outside test of rights, with an operator's own authority and the manual's steps.

**How it showed.** In both of these the nodes refused each other within two seconds, until each was restarted with a mended list.

- `cat client.crt >> revoked.crt`, for a leaver whose file also had the intermediate authority.
- Revoking the nodes' old certificate, after a renewal that had kept the key.

**The cause.** Every block of the list counted, and each revoked a key and not a certificate. Only `seam certs revoke` had guards, and it needs `ca.key`.

**The fix.** An authority that directly follows a certificate which it signed is that one's chain.
And a node whose own key, or an authority above it, is on the list takes no new revocation of a node or an authority, and reports that. [The decision](../decisions/revocations.md) says why each rule is as it is.

**The tests** are `TestHoldersChainIsNotRevokedWithIt`, `TestRevocationEndsEveryCertificateOfAKeyButTheNodesOwn`, `TestAuthorityAfterItsHolderStaysRevokedOnlyIfRelease04HadItSo` and `TestListCannotShutTheClusterOutOfItself`, and the mutant is `own-chain-stays`.
