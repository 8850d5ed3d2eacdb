# A clock that was earlier than the certificates shut its node out

## How it showed

In [a replay](../runs/promise-checks.md) under TLS with seed 842216590, one clock was a year behind when every machine rebooted. That node refused every peer and client with "bad certificate",
and logged nothing of it. Two ranges waited for it for two minutes, and served within six seconds once its clock was put right by hand. P39 says that one wrong clock is ignored, however wrong.

## The cause

Certificates were judged by the machine's wall clock, to which they were not yet valid. A machine with a dead clock battery would do the same.

## The fix

A clock that is earlier than the node's own certificate is known to be wrong. The node then judges a chain as of the making of its own certificate, or of the peer's if that is later.

## Tests

`TestNodeWhoseClockIsYearsBehindStillKnowsItsPeers` fails without the fix.

## What it cost

Such a node accepts a certificate that is not yet valid, or that has expired since its own was made. A clock that was behind by less already allowed the second. Revocation does not depend on the time.

## What is left

A clock that is [past the certificates' expiry](bug-clock-past-the-certificates.md) shuts its node out for as long as it is wrong, and no longer: `TestNodeWhoseClockIsPastExpiryGetsInOnceItIsPutRight` shows that it needs no restart. Connections that were open stay open.
So, towards one peer, does a clock that is between the making of its own certificate and of that peer's newer one. A refused handshake is still not logged.

That cannot be helped at a start. In one history the clock is years ahead, and the peer is honest. In the other the clock is right, the machine was off for those years, and the peer is a stranger with an expired key.
The node sees the same disk, clock and handshake, and has no cluster's time before it has a connection. P39 wants the first let in, and P56 the second kept out. To refuse costs one node, which the cluster can do without.
