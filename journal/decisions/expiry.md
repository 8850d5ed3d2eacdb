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
The age goes by the vote of the wall clocks, and not by the cluster's clock, which follows a range that was left in the future. With three nodes on four crowded cores, 200,000 keys went in 10 s.

## Marks of age

A timestamp cannot say how old a key is, since [the clock that gave it may have been behind](../bugs/expiry-by-a-leap.md). At first each node related its own clock to the time that it had witnessed, and waited for the whole expiry after a start.
So a policy of 30 days never acted in a cluster that is patched weekly. And it could still act early, if other nodes had given the timestamp.

| option | verdict |
| --- | --- |
| Save that relation of the cluster's clock to the time witnessed | No. A node's clock says nothing of the timestamps that a range behind a partition gives. The model finds that at once. |
| Marks in each range's state, as request IDs have | No. Every idle range would log entries for ever, a merge would have to join two lists, and it is a new entry. |
| Marks on each node's own disk | No. They would not follow a range's leader, or outlast a replaced disk. |
| One count of elapsed time, which a node adds to on a condition | No. Each addition may be two seconds too long, so it would have to be rare or too slow. |
| Marks of the whole keyspace from the cluster's start, so that a new policy finds old keys due | Not built. One lost range would stop them all, and an idle cluster would log them. |
| **For each policy, timestamps at which its span was read, with their ages, in a system record** | Chosen. |

"This span was read at T at least so long ago" stays true for ever. So the record needs no condition and no owner: any node may write it, late or twice, and each keeps the greatest age that it has learned.
A node takes two seconds off whatever it learns, which is more than its monotonic clock can gain on another machine's. Without that, the gains add up as the ages pass from node to node.

**The costs.** Keys that are there when a policy is set count as written then, where they used to go at once on a node that had been up long enough. Every key goes about three seconds later. While a policy exists, the first range logs an entry every one to five seconds.
A restart of every node loses the outage, two seconds, and up to five that were not saved. The record has at most about 13 KiB and the spans' bounds, which is why only 64 spans may expire.

**An expiry that is set again** used to take the marks of one that had been dropped, from the record or from a node that had missed the drop. Its keys were truly that old, but a mistake could not be undone as the manual promises.
Each expiry now has an ID from a counter in the policies' record, and its marks carry that. `SetPolicies` gives it, so no caller can forget to: a policy keeps its ID only if one earlier policy covered it, and had an expiry that was [no longer](../reviews/attack-on-the-last-changes-of-0.4.md#2-an-expiry-that-is-shortened).
A timestamp would not do for the ID, since a mark from before the drop can have a later one. To begin anew at every change would be simpler, but then a longer expiry would keep keys for nearly twice its time.

**The checks.** [The model](../../internal/testing/model/ages/doc.go) has 412,000 states, and 942,000 where no store stays up for the key's life. Each of its six guards is needed. A first version had both at once, and 12 million.
The simulator keeps the marks with the store's own code and holds each verdict to the true time, but does not run the sweeper's transaction. The scenario `expiry` does, on real nodes. `TestOneWrongClockDelaysNoExpiry` bounds the other side, in simulated time: beside a clock that is a month off either way, every node calls a key of two minutes due within 10.1 s more.
At full size it restarts all three twelve times, with a life of 10 s and one clock a year off. In one run 3,684 keys expired while no node had been up that long, and the youngest was 15 s old.
Once expiries had IDs it passed again at 4571126a (seed 546678167), with 2,848 keys of which the youngest was 17 s old. A first run of that seed was cut off by a time limit from outside, before its checks.
The manual long said that a wrong clock could hasten an expiry on a single machine. That was true only before the marks: `TestClockOfTheOnlyMachineHastensNoExpiry` sets its clock ahead while it runs and while it is off.
With the marks left out of the sweeper's test, it failed: a key went within 5.4 s of its put. That run had a second writer, which was not needed and is gone.
