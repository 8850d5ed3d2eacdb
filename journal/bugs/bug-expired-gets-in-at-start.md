# A node that started with its clock behind kept an expired certificate's connection

This bug is open.

**Found by** the independent test of the last fixes.

**How it showed.** A node started a day behind, and took an expired certificate before it had [the cluster's time](bug-expired-certificate-gets-in.md). That connection wrote on.

**The cause.** Only a handshake was judged, and only once.

**What was fixed.** The first word of the cluster's time ends each connection whose certificate had expired when it was made.

**What is left.** Until that word, which comes up to 2 s after its peers have outvoted its clock, such a node serves the certificate. To refuse callers until then was not tried. `TestExpiredCertificateIsRefusedBeforeTheFirstWordOfTheTime` shows the gap, and is expected to fail.

**The test** is `TestFirstWordOfTheTimeEndsConnectionsThatCameAfterTheirExpiry`.
