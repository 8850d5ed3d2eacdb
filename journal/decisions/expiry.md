# Deadlines, holds, and keys that expire

## The problem

In a trial as a new user, an expired hold could still be captured, and logins and holds each needed a sweeper of the user's own.

## A deadline is a condition

| option | verdict |
| --- | --- |
| `expires_at` on a put, with reads that hide the key afterwards | No. Every read, feed and backup would depend on a clock, and a hold's money would vanish and not go back. |
| Holds as a kind of record, which the cluster releases | Not built. It fixes one layout for all ledgers, and a release could write no statement line. |
| **A condition on the commit time** | Chosen. A capture is before the expiry and a release is not, on one counter, whose timestamps rise. |

A timestamp depends on whether the transaction shares a version, which depends on the branch that it takes. So one with such a condition shares none, and has its timestamp before it decides.

The recipe keeps the expiry and the payer in the hold's key. With the expiry in a value, each caller would have to pass the right one to its own condition, and a wrong one would capture an expired hold.

## Nodes of release 0.3

Such a node refuses an unknown field of the public API or of a single write, but ignores one in a transaction. It does refuse an unknown target of a condition.
So the Go client adds a check of the commit time that always holds to any transaction with a ceiling or a computed key, and rewords the old node's refusal. From 0.4 on, a node refuses unknown fields there too.
A new kind of step for a bounded add would also have been refused, but every test for an add would then have had two cases. `balanced` needs nothing, since the amounts are known before it is sent.

## Expiry by a policy

| option | verdict |
| --- | --- |
| The collector of old versions drops such keys | No. It is the cheapest, but feeds and backups would not see it, and replicas would drop them at different times. |
| An index of keys by their due time | No. It doubles every write there. |
| **Each leader's node scans the span, and deletes on a condition** | Chosen. It adds no entry, rule or format but the policy's field. |

A pass reads every key of the span, so passes are a tenth of the expiry apart, and at most an hour. A deletion's deadline is the end of its policies' freshness, so a node that wakes from a pause cannot act on a policy that was dropped.
The age goes by the vote of the wall clocks, and not by the cluster's clock, which follows a range that was left in the future. It must also have passed as [time that two machines witnessed](../bugs/expiry-by-a-leap.md). With three nodes on four crowded cores, 200,000 keys went in 10 s. It has not been run in the simulator, or with a wrong clock on real nodes.
