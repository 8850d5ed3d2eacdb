# A clock that was earlier than the certificates shut its node out

## How it showed

In [a replay](promise-checks.md) under TLS with seed 842216590, one clock was a year behind when every machine rebooted. That node refused every peer and client with "bad certificate",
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

A clock that is past the certificates' expiry still shuts its node out. So, towards one peer, does a clock that is between the making of its own certificate and of that peer's newer one.
The node cannot tell either from a certificate that is really not valid, and it has no cluster's time before it has a connection. No test shows these yet, and a refused handshake is still not logged.
