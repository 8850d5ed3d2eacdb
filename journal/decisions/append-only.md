# How can a certificate pay, and never rewrite the journal?

The node that knows the certificate marks each put under an append-only prefix, and the range or the coordinator declines a marked put that finds a value. Anything else that could change a key there is refused at once.

## The problem

In a trial, the narrowest certificate that could pay overwrote one entry and deleted another. Neither reached the audit trail.

## The options

All were weighed by argument.

| question | chosen | passed over |
| --- | --- | --- |
| Who says that the key must be absent? | The node, by a mark on the put. | The caller, by a condition that the node demands: a plain put would fail, and every program would change. |
| Why not add a condition at the node? | The mark is no part of a fingerprint. | A condition is, so a retry under another certificate would be "reused". It would also send a transaction to its other branch, and count against the limit on checks. |
| May an add create a key there? | No. | Allowing it: a counter that can be added to once is of no use, and add locks never see whether it exists. |
| How does 0.3 read the certificate? | As a prefix that is not hexadecimal, for which it allows nothing. | A new kind of URI, which it would ignore. With no other prefix, the certificate would have had every key. |
| What if a coordinator of 0.3 ignores the mark? | No put is marked before `seam upgrade`. It is refused. | The check of the commit time that guards other new fields, which would change the fingerprint. |
| What does a new caller of `Allows` get? | A refusal. Only `MayLock` and `Creates` let a writer in. | Leaving `Allows` as it was, with a second check to remember. |

## Refusals

A refusal changes nothing, so its entry is not saved before the answer, as a span delete's is. Otherwise any certificate could make a node sync at will.
Each certificate has a limiter for reads, one for writes and one for actions, so a health check that is refused every second hides no attempt to write. The trail has 12 KiB for them, of the system keyspace's 256.

## What is left

- While refusals come faster than one in five seconds, an entry names the first key and only counts the others.
- The limit is a certificate's, and not the prefix's. Any wider one can still rewrite the journal, and a single put or delete by it is not audited.
