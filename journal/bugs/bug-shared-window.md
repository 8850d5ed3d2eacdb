# A limited client could shut out etcd calls that a node passes on

**How it showed.** A client that may write one prefix holds a key of its own with transactions, and keeps 3,000 etcd reads of it waiting at each node.
At two nodes of three, another client's etcd reads of other keys then took one to three seconds, or failed with `ResourceExhausted` ("the node has too much to do").
In another run all three nodes refused one. No answer was wrong.

**The cause.** A node passes etcd calls on through one client, which had one window of 512 current reads for each other node. It was not divided by certificate.
The waiting reads filled it, and of the calls that are held back the newest goes first, which was nearly always another of theirs.

**The fix.** Each certificate has the windows that a Go client of its own would have. A call's tag carries 16 bits of a hash of the serial number, so that a late answer finds its window.
With one certificate or none, the windows are as they were.

**The tests** are `TestCallsThatWaitHoldBackOnlyTheirOwnCallers`, and `TestLimitedClientCannotShutOutEtcdCallsThatArePassedOn` under the tag `system`.

**The cost.** With many certificates, a node may owe another 512 calls of each kind for each of them. Two certificates in 65,536 share their windows. At the other node, a limited caller's calls [now count as its own](bug-processor-shares.md).

## A second reader

This was only read, and nothing was found. Two certificates share their windows if 16 bits of their hashes agree, which neither can choose.
