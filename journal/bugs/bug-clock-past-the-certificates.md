# A clock that jumps past the certificates' expiry shuts its node out

**Found by** a second reader of [the showing that no fix is possible](bug-clock-before-the-certificates.md#what-is-left), which holds only for a node that starts so.

**How it showed.** The node kept its open connections, but refused every new peer and client.

**The cause.** Certificates are judged by the machine's wall clock, even if the peers have outvoted that.

**What was tried.** The cluster's time was given the last word on expiry. That kept the node in. But a node with a right clock then took an expired certificate if its peers' clocks were behind,
as the independent test of the clients' fixes saw by reading. So it was undone: the cluster's time [can only refuse](bug-expired-certificate-gets-in.md).

**No safe fix is possible.** In one history a node's clock jumps from the right time to a wrong one. In the other all clocks were behind, and this one is the first to be put right.
The node sees the same clocks, votes and handshake, and in the second history the certificate has expired. To refuse costs one node until its clock is corrected, and the cluster can do without that.

**The tests** are `TestCertificateThatEitherClockCallsExpiredIsRefused` and `TestNodeWhoseClockIsPastExpiryGetsInOnceItIsPutRight`.
