# Open: a limited client can shut out etcd calls that a node passes on

**How it shows.** A client that may write one prefix holds a key of its own with transactions, and keeps 3,000 etcd reads of it waiting at each node.
At two nodes of three, another client's etcd reads of other keys then took one to three seconds, or failed with `ResourceExhausted` ("the node has too much to do").
In another run all three nodes refused one. No answer is wrong.

**The cause.** A node passes etcd calls on through one client, which has one window of 512 current reads for each other node. It is not divided by certificate, as [F59](f59-shares-by-certificate.md) says.
The waiting reads fill it, and of the calls that are held back the newest goes first, which is nearly always another of theirs.

**What would fix it.** Held calls would take turns by certificate, and each certificate would have a part of the window. That is the code by which etcd calls survive overload, so it needs measuring. It was not tried.

**The test** is `TestLimitedClientCannotShutOutEtcdCallsThatArePassedOn`, which is expected to fail. Meanwhile the Go client has windows of its own, and a client that does this can be revoked.
