# A certificate whose rights made no sense got more, and not less

**Found by** outside tests of rights and of recovery. It took an operator's own authority.

| the certificate | what it could do |
| --- | --- |
| `OU=Reader`, `OU=auditor`, or no unit | It wrote and deleted every key. |
| an admin with a prefix | It set an expiry on other keys, which the cluster then deleted. |
| a node with an append-only prefix | It joined the cluster, and was given replicas. |
| a misspelled scheme, such as `seam-perfix:` | It had no limit. This one was found by reading. |

**The cause.** `RoleOf` fell back to `client`. `GrantOf` voided some senseless certificates, but the peers' port and the admin's calls looked only at the role.

**The fix.** One function, `grantIn`, reads a certificate or says why it cannot, and the verification of every handshake calls it. So no later check ever meets such a certificate.
It wants exactly one role, no prefix on an admin or a node, and no URI but a well-formed limit or one of the four schemes by which authorities name holders. A list of misspellings would have failed open again.

TLS cannot tell the holder why it was refused. So the Go client, the command and a node check their own certificate as they load it, both ports log the cause, and `seam certs list` shows it.

**What it cost.** A certificate with no role worked in release 0.4, as its manual said. It must be issued again before the upgrade.

**The test** is `TestSenselessRightsAreRefusedWithTheCause`, and the mutant `senseless-rights`.
