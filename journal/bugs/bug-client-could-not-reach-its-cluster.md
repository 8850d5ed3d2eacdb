# The client lost its cluster while idle, and hung behind a forwarded port

The client learned addresses only when a request failed, and then used only those that nodes advertise.

## An idle client

Three nodes were added and the first three removed. A busy client saw no error. One that had sent nothing knew only dead addresses, and failed for good.

Pushing the list from the nodes needs an open connection and a new frame. Instead a client now asks one node for every address each 5 s. It changes nodes each minute,
as one that is cut off has no news. That keeps up to three connections open that used to close after two idle minutes.

## A forwarded port

With `docker run -p` or an SSH tunnel, `seam put` timed out although its endpoint was the leader. The routes named the advertised address, which the client could not reach.

| option | |
| --- | --- |
| always use the endpoint at which a store has answered | An endpoint may be a load balancer, where each connection meets another store. All traffic for one store would go through it. |
| use it only while the advertised address is down | chosen: where the advertised addresses work, nothing changes |

If the leader cannot be reached either way, the error now names its address. It used to say only that the node which answered does not lead.

## An HTTP proxy

The client's frames are not HTTP. A proxy that answers in HTTP gave "damaged frame", and one that waits for a request line "the node does not answer". Both now say that a proxy must pass plain TCP.

**Tests.** The three in `client/reach_test.go`. Each failed before the fix.
