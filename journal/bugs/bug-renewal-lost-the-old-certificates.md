# Renewing certificates left no way to revoke the old ones

**How it showed.** An independent test of the operator's tools gave the clue, from reading, and a test bore it out. `seam certs` run again overwrote `node.crt`, `admin.crt` and `client.crt`.
The old ones stayed valid, and revoking one needs its file. The guide's own steps for revoking a node's certificate began by overwriting it.

**The cause.** Renewal is meant to replace them, and nothing kept a copy.

**The fix.** Each is first copied to `ROLE.oldN.crt`, without its key.

**The test** is `TestRenewalKeepsWhatItReplacesSoThatThatCanBeRevoked` in `certs`.

**The cost.** Three small files for each renewal.

A tester who attacked the fix found that the number of a deleted file was used again, so the highest was not the latest. The next number is now above all that are kept, as `TestLatestReplacedCertificateHasTheHighestNumber` shows.
