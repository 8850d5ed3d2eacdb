# A node that restarted beside a cut link was never ready

**Found by** an outside test of quorums and membership.

**How it showed.** The link between two nodes was cut, and a third relayed. After a restart or a power cut, the node served, but failed `/readyz` until the link was mended.

**The causes.** There were two.

- A tunnel closes when its context ends. The node's own questions go by gRPC, which ends a dial's context as soon as it has connected. So the leader across the cut could hardly ever confirm that the node had caught up.
- `Membership.Informed` waited for the routes of every neighbor, even one that could not be dialed.

**The fix.** Such a tunnel now lasts until it is closed, or the link heals. A neighbor that cannot be dialed is not waited for, if another has passed on its routes.

**The tests** are `TestNodeThatRestartsBesideACutLinkGetsReady` and `TestNodeIsInformedWithoutANeighborThatItCannotDial`.
The first passed without the fix while it only made calls, since gRPC dialed again and some got through. It now watches the connection.
