# A second reading of the etcd API, the client's errors, and reads of the past

It found two ways for a revision to miss an acknowledged write: [behind a fence](../bugs/bug-revision-behind-a-fence.md), and [from a replaced process](../bugs/bug-revision-from-a-replaced-process.md). What follows held.

**Run.** Five callers sent the random requests of `TestAgainstModel` to one node at once, with open ends, keys that end in a zero byte, span deletes of over 32 keys, and reads of the near future added.
Meanwhile ranges split, merged and changed leaders, and the other nodes were killed in turn, 164 times, on three nodes and on five. The history was 3 s. The 108,000 answers were put in the order of their
revisions, and every field of each agreed with the model. No write applied twice, none that was refused applied, and every current read that had proof covered the writes that were acknowledged before it.
The node that was called was never killed, all clocks were right, and a plain `DeleteRange` of a span was left out, as it is not atomic.

**Read, and not run.**

| suspicion | why it holds |
| --- | --- |
| gRPC repeats a write by itself | `REFUSED_STREAM` and `GOAWAY` name only streams that were never started. A response that is dropped ends in `Unavailable`. |
| a retry is two bytes too large, and so is called invalid after a first attempt applied | The largest valid write of one key is some 800 KiB under the limit. A Commit has less to spare, by an estimate some 100 KiB. |
| an etcd `Txn` is declined for reading too much, which has no entry among its faults | 128 values of 4 KiB fit in what a Commit leaves for them. |
| a span delete says that nothing changed while a piece is in flight | A piece is counted before it starts, and none starts after the count is taken. |
| a collection overtakes a read that has passed its check | A higher threshold is published under the gate's write lock before any collection begins, and a read that waits is checked again. |
| the command's exit code hides a write | Only `ErrUnknownOutcome` is wrapped once anything may have applied, and it is looked for first. |

A split, a merge or a transfer that runs out of time may still happen, though its error is `ErrUnavailable`. None of them changes a key, and `Client.Split` now says so.
`docs/etcd.md` now says that a `Txn` which could have written has a covering revision only if it reads some key as it is now.
