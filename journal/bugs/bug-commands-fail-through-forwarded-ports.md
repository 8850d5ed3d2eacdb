# Commands failed through forwarded ports

The independent test of the operator's tools found it.

## How it showed

Every node's port was forwarded and named as an endpoint, as the manual says. `seam range list` said that a healthy range had no leader, `seam events` printed nothing, and `check`, `node drain`, `node remove` and `restore` failed.

## The cause

The operator's client dialed only the addresses that nodes advertise. Two commands took a node's silence for an empty answer.

## The fix

If an advertised address does not answer, the client asks the endpoints which of them is that node, and dials that one. It does so where connections are made, so every command gains. `range list` and `events` name the nodes that did not answer. A salvage no longer calls a node left out if it takes part through an endpoint.

## What it cost

If one node is dead and an endpoint hangs, the first call to the dead one takes up to 2 s longer to fail.

## The test

`TestNodesAreReachedThroughForwardedPorts` and `TestNodeThatNoEndpointLeadsToIsCalledSilent`.
