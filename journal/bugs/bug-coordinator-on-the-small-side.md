# Transactions stayed with a coordinator that was cut off

**Found by** the independent test of the clients.

**How it showed.** Five nodes were parted two and three, with the lowest store among the two. Clients reached all five. Every transaction of the Go client on a range of the larger side failed, for as long as the partition lasted.

**The cause.** That node still led a range, so it was fit to coordinate. It sent transactions back to wait for the range that it could not reach, and the client sent them to it again.

**The fix.** While transactions wait for a range, one at a time is tried at that range's own nodes, its leader first. A node that serves one stands in for the coordinator, for that range and for a second (`client/standin.go`).
Each transaction still goes to the coordinator first. So the smaller side's ranges are served too, and all return to one coordinator as soon as it can serve them.
To call the coordinator unfit would have moved every transaction after any slow election.

**The cost.** Such transactions take one more round trip. The first after a partition waits 3 s at each node that has yet to find the range silent.

**The test** is `TestTransactionGetsPastACoordinatorThatIsCutOffFromItsRange`.
