# The packages trusted a revoked node

The manual admitted it. Only the Go client read `revoked.crt`, and a package read its other files once.

Both now read the folder again once a second while they are in use, and end their connections when the list grows. They go by the nodes' rules for keys and chains.

TypeScript judges the peer in its own handshake. Python's gRPC has no such hook. A look at the certificate before connecting would leave a gap in which another could be shown.
So it shakes hands once with the `ssl` module, judges the chain, and has gRPC trust **that very certificate** in place of the authority. That costs a second handshake for each connection, and only if the list has an entry.

The tests are `test_a_revoked_node_is_not_trusted` and its twin in TypeScript.

A test of this fix found that Python then reached no node if `ca.crt` was not a root, since `ssl` wants one unless it is told otherwise. TypeScript had always wanted one.
Both now take any authority there, which `TestAuthorityNeedNotBeARoot` shows.

Another found three ways in which Python's vetting never ended well: at a name whose first address was dead, over a link too long for its calls, and behind a balancer that gave the channel the other nodes.
It now tries a name's addresses side by side, gets longer after each timeout, and shakes hands until a certificate comes again. That makes two more handshakes, and not one.
