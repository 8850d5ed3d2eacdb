# A list of revoked certificates, saved in an ordinary way, let their holders back in

**Found by** the independent test of the public interfaces. The test of the fix found the last three rows.

| the file | what happened |
| --- | --- |
| `revoked.crt` without its last newline | `seam certs revoke` joined two blocks on one line, said "Revoked", and both holders could write again. |
| `revoked.crt` with a byte-order mark | Its first certificate was passed over. |
| A certificate with a byte-order mark | It was refused without a cause. |
| `revoked.crt` as a link into a missing mount | It passed for no list. |
| `revoked.crt` in UTF-16, with plain text appended | The text decoded to remarks. |
| `ca.crt` with an authority commented out, or a rule of dashes | The first fix called it damaged, so the old authority stayed trusted, or the node did not start. |

**The cause.** `pem.Decode` passes over whatever it cannot read, and nothing looked at what was left.

**The fix.** One function reads every PEM file (`certs/pem.go`). It takes any line ends, marks and UTF-16, drops lines that begin with `#`, and refuses a file in which the remains of a block are left, by name and line.
A node does not start with a list that it cannot read in full, and a running node's revocations only grow. `revoke` writes the whole list anew, through any link, and reads it back.

**What it cost.** An empty or damaged `revoked.crt` stops a node from starting. Taking a revocation back needs a restart.

**The tests** are `TestFilesWorkAsPeopleSaveThem`, `TestDamagedListIsRefusedByName`, `TestRunningNodeTakesNoRevocationBack`, `TestAuthorityThatIsCommentedOutIsNotTrusted` and `TestListBehindALinkIsKeptThereAndMissedWhenItIsGone`.
