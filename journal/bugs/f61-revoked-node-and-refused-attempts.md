# F61: a client stayed with a revoked node, and refused attempts hid real actions

## How it showed

A client whose own folder listed a node's certificate as revoked went on sending that node requests, and believed its answers.
Separately, 40 refused attempts by a limited reader pushed an admin's action out of `seam events`.

## The cause

The client looked at the list only during a handshake. The events keep 32 lines for each message, and refused attempts had the same message as real actions.

## The fix

The client calls its TLS configuration's `VerifyConnection` for each open connection every two seconds, and hangs up on an error. Refused attempts have a message of their own.

## The tests

`TestClientLeavesARevokedNode` and `TestRefusedAttemptsLeaveRealActionsInTheEvents`.

## What it cost

A program's own `VerifyConnection` is now called more than once for a connection. A program that builds its TLS configuration by hand must read the list of revocations there itself.

## A second reader

By reading, nothing was found against either fix. A client reads its own certificate and the revocations again, but its authorities only when its configuration is made. The guide now says so.
