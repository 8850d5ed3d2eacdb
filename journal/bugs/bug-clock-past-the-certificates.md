# A clock that jumped past the certificates' expiry shut its node out

**Found by** a second reader of [the showing that no fix is possible](bug-clock-before-the-certificates.md#what-is-left), which holds only for a node that starts so.

**How it showed.** The node kept its open connections, but refused every new peer and client.

**The cause.** Certificates were judged by the machine's wall clock, although the peers had outvoted that.

**The fix.** The node keeps note of the cluster's time while it is sure of it. That time decides whether a certificate has expired, also after the node has lost its peers.
It is carried forwards by whichever of the machine's two clocks has run further, so neither a suspend nor a clock that is set back prolongs a certificate.

**The cost.** A node with a right clock takes an expired certificate if the cluster's time is behind. That needs most clocks to be wrong, and those nodes took it already.

**What cannot be fixed.** A clock that jumps while the node is down or hears no peer looks just like years of being off or suspended. Only the holders of the doubted certificates could say which it was.

**The test** is `TestClockThatJumpsPastExpiryYieldsToTheClustersTime`.
