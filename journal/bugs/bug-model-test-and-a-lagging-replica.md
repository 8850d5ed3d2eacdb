# TestAgainstModel failed when a replica lagged

**How it showed.** `TestAgainstModel` in `etcdapi` failed 3 runs of 11 under the race detector, on crowded cores.

**The cause** was in the test. It sends `serializable` reads at a revision that was committed a moment ago to any node. That node's own replica must answer
them (P38), and says `Unavailable` if it has not caught up within 30 ms, as [the guide](../../docs/etcd.md#errors) says. etcd's client would repeat the read. The test uses
bare gRPC, and took the refusal for a wrong answer. Inside a `Txn` the same refusal was [a bug of the node's](f50-etcd-clients-and-one-bad-node.md).

## Changed tests

`TestAgainstModel` now repeats a `Range` or a `RangeStream` only if it is `serializable`, and only while the error is the `Unavailable` of a replica that has
not reached the timestamp, for 10 s at most. Its answer is compared as before. Every other request and error still gets one try, and the seeds are the same.
