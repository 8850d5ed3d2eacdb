# F57: a reader took every file descriptor at the HTTP port

## How it showed

A reader that was limited to one prefix opened 2,000 connections to the HTTP port of a node that might open 2,048 files. The store could not open its next file, and writes stopped.
Revoking the certificate closed none of those connections.

## The cause

A connection that has shown a certificate leaves the listener's bounded places. At the main port it then takes a place in the pool of clients, and its certificate is watched. At the HTTP port neither happened.

## The fix

Both ports seat a caller by one function, `Server.Seat`. So they share one limit, a full pool closes a connection of the client that has most, and a revocation ends connections at both.

## The tests

`TestReaderCannotTakeEveryDescriptorAtTheHTTPPort` and `TestRevocationClosesConnectionsToTheHTTPPort`.

## What it cost

`seam_client_connections` now counts the HTTP connections that show a certificate.

## A second reader

The main port had [a gap of the same kind](bug-silent-reader-at-the-main-port.md). The fix also took away the check of the certificate at each HTTP request, so one that expires
now keeps the HTTP connections that it has open, as it always kept those at the main port. Revoking it ends them.
