# Commands and the console stayed with a revoked node

**How it showed.** An operator's client that had a connection to a node went on asking it after its certificate was revoked (P56). A node's console uses the same client, so a revoked node could go on answering the others' surveys for as long as a page was open.

**The cause.** The Go client verifies its open connections again and again, and a node watches those to its peers. The operator's client speaks gRPC, and did neither.

**The fix.** It verifies each open connection every two seconds, and closes one that fails (`admin/trust.go`).

**The test** is `TestCommandLeavesARevokedNode`. The fix costs a goroutine for each such connection.

## A second reader

This was read, and nothing was found. An open connection is closed only for a certificate that is listed as revoked, and never for one that has expired. Its goroutine ends with it.
