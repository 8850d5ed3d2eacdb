# Stalled watchers starved other clients

Found by reading, and then shown on one node of 512 MiB. No change was lost or reordered.

Half of a node's pool for clients is "spare". Feeds and outboxes took as much of that as they could, and a client that stopped reading kept it for ever. The pool never became tight, so nobody was dropped.

| what stalled | what the others saw | now |
| --- | --- | --- |
| one gRPC feed, 60 MB behind | every gRPC `Put` with `return_previous` was refused after 2 s | rounds grow past 1 MiB only within an eighth of the pool |
| four etcd watches | no spare memory either | a connection's outboxes grow past 1 MiB only within another eighth |
| the same | no feed could pass a value of 1.2 MB | a round's first change is not optional, and is charged as a read's answer is |
| the same | etcd's client ended all its watches for good, on `ResourceExhausted` | the stream ends with `Unavailable`, and the client resumes |
| the first watch of a shared feed | the feed had only that connection's room | the feed is charged to a watch that it still serves |

The 30 s of patience with an overload also counted from when the feed was opened. So a watch that was older than that ended at its first refusal.

Watches that shared a range's feed also kept its bounds after it had split. Those made on a new cluster would follow every write for ever, and wait for every range. They now move to their own range's feed. This was shown only on a fake cluster.

Many stalled connections still keep about 1 MiB each, as they can with any unread answer.

**The tests** are in `client/feed_test.go` and `etcdapi/watchmemory_test.go`.
