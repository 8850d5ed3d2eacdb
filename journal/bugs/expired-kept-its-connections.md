# An expired certificate kept its open connections

**Found by** an outside reading of the manual, which admitted it.

**How it showed.** A connection that was made before the expiry read and wrote for as long as it lasted.

**The cause.** Only a handshake was judged. That was a choice, so that one wrong clock could not end every connection.

**The fix.** Every two seconds a node ends the connections whose certificates have expired by the time on which the cluster agrees. Its own clock ends none. A node that has lost touch counts on from the last agreed time.

**What it cost.** The nodes' connections end too. So a cluster whose certificate is not renewed stops when that expires, where it used to go on for the clients that were connected. After a renewal, the connections that were made with the old one open anew at its expiry.

**The tests** are `TestOpenConnectionEndsWithItsCertificate`, `TestWordOfTheTimeEndsTheConnectionsOfAnExpiredCertificate` and `TestMachinesClockAloneEndsNoConnection`.
