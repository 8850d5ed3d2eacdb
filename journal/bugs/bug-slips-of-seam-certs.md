# After a slip, `seam certs` reported success, and let the wrong people in or shut everyone out

**Found by** the independent tests of the operator's commands and of the public interfaces. The test of the fix found the chain, `revoke-client`, and a holder whose name was that of the lock.

| the slip | what happened | now |
| --- | --- | --- |
| `revoke` in the wrong folder, with or without the certificate's chain | It began a new list, which took the real one's place on the nodes. | The folder must have the key of the authority that the chain ends in. |
| `revoke` of a file with several certificates | Only the first was revoked. | All are, but for their authority. |
| `revoke` of the authority, or of the nodes' certificate | The cluster stopped. | It is refused. |
| `revok`, `list` or `revoke-client` | The word was taken for a host, and the new certificates lacked the real ones. | It is refused. A renewal also keeps the hosts that it had. |
| `issue` of a reader into an admin's folder | The admin's key stayed there, and was used. | A folder with any role's certificate is refused. |
| Two revocations at once | One was lost. | They take a lock. |

**The cause.** The commands checked nothing before they wrote, and the top command took any word for a host.

**What it cost.** `revoke` needs `ca.key`. Dropping a host takes `--replace-hosts`, and a host that is named like a command needs its port.

**The tests** are `TestSlipInARevocationChangesNothing`, `TestEveryCertificateOfAFileIsRevokedButItsAuthority`, `TestRevocationsAtOnceAreAllKept`, `TestMistypedCertsCommandChangesNothing`, `TestRenewalDropsAHostOnlyWhenAsked`, and those in `certs/generate_test.go`.
