# Overload through HTTP and gRPC was not counted

**Found by** the independent test of the operator's tools.

**How it showed.** With 200 HTTP clients of large values, over 40% of the requests got 429, and `seam_requests_shed_total` stayed 0. So the alert `SeamOverloaded` could not fire.

**The cause.** Only the budget of requests in flight counted its refusals.

**The fix.** They are also counted where a caller is told: in the HTTP handler, in the gRPC server, which has the etcd API too, and where a Go client's response finds no room. Status then shows the node as overloaded.
The store's own refusals stay in `seam_requests_refused_total`.

**The cost.** A call that the node's own client passes on can count more than once.

**The tests** are `TestRequestThatFindsNoMemoryIsCountedAsShed` and `TestCallsThatAreRefusedForOverloadAreCounted`.
