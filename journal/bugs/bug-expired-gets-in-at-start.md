# A node that started with its clock behind kept an expired certificate's connection

This bug is open.

**Found by** the independent test of the last fixes.

**How it showed.** A node started a day behind, and took an expired certificate before it had [the cluster's time](bug-expired-certificate-gets-in.md). That connection wrote on.

**The cause.** Only a handshake was judged, and only once.

**What was fixed.** The first word of the cluster's time ends each connection whose certificate had expired when it was made.

A caller that connects before that word is in doubt, and writes nothing by any API. It is cleared once the node hears another machine, if its certificate was in date by the latest that the true time may be: the median of the clocks, or the later of two. To wait for agreement instead would refuse every write while one node is down and another's clock is a second off.

**The cost.** Until a node that has started hears the time, it answers writes as unavailable. By HTTP, gRPC and etcd they first wait until their connection is 5 s old. If it hears only one machine, whose clock is past a certificate's expiry, that certificate's writes are refused until a third is heard. An etcd connection made in doubt does without the inline path. No speed was measured.

**What is left.** Until the first word, which comes up to 2 s after its peers have outvoted its clock, such a node still serves the certificate's reads and an admin's calls, and takes a node's certificate. Reads on a node that is cut off, `seam init` and salvage must work with no other clock to ask. `TestExpiredCertificateIsRefusedBeforeTheFirstWordOfTheTime` shows the gap, and is expected to fail.

**The tests** are `TestFirstWordOfTheTimeEndsConnectionsThatCameAfterTheirExpiry`, `TestCallerIsInDoubtUntilItsCertificateIsSurelyInDate` and `TestNodeTakesNoWriteUntilItHasHeardTheTime`.
