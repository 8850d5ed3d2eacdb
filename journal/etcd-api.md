# The etcd API as a door

**The problem.** etcd's KV API has many fields and few written rules, and it must cost the store nothing: no etcd types in the log,
no second evaluator to keep deterministic.

**Transactions.** Every compare of a `Txn`, however nested, sees the state before it. On one key, what it writes is therefore a
function of one version. The door flattens it to a chain of conditional mutations, the range returns the version that it saw, and
the door plays the `Txn` through on that version to make the response. A branch that must fail (a lease, `ignore_value` on an absent
key, a compacted revision) becomes a link that writes nothing. The alternative, evaluating etcd's messages in the log, was not built.

**Span deletes.** A range deletes a span without visiting its keys, but etcd reports how many there were. The door counts each piece
at its timestamp minus one, straight after it commits, while the range goes on serving. 9,980 keys in 1,996 ranges took 550 ms.

**`Compact`** could have succeeded and done nothing. It is refused, because a caller who compacts to get rid of old values would be misled.

**How it is checked.** `TestAgainstModel` sends 4,800 random requests and compares every field with a plain model. A model that I
wrote could share my misreadings, so the same test runs against etcd itself with `-etcd ADDR`. It passed on etcd 3.7.5. It leaves out two
places where, from reading its source, etcd differs: a sort target without an order, which etcd applies after the limit, and sibling
nested `Txn`s that put and then delete a key, which etcd lets through.

**Speed.** The ledger through etcd's own client, closed loop, three nodes of one core each, 10 s, alternately. The machine was
shared and badly overloaded (load average 60 for the first two pairs, over 100 for the rest), so only the direction means much.

| | ops/s | servers' CPU, µs a request |
| --- | --- | --- |
| Seam | 22,500; 13,600; 12,100; 16,000; 18,100 | 100; 126; 145; 126; 102 |
| etcd 3.7.5 | 6,900; 9,600; 11,800; 10,000; 9,700 | 233; 221; 166; 180; 184 |

In the first two pairs Seam's write p99.9 was about 1 s against etcd's 0.4-0.5 s, and in the last three it was no worse. I did not find the cause.
