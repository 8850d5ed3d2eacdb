# A question names its kind, and a position its cluster

## The problem

Two wrong answers were listed as having no fix.

- `RequestStatus` with no key asked about a transaction, and so said "absent" for an add that had applied ([the bug](../bugs/bug-status-under-the-wrong-key.md)).
- A feed that resumed from a checkpoint in a restored cluster could keep a write that was gone, and miss a new one ([the bug](../bugs/bug-feed-resumed-across-a-restore.md)).

Both proofs were right, and both assumed that the interface stays as it is. In each case two callers who need different answers send the same bytes. So the fix is to make them send different bytes.

## The status of a request

| option | verdict |
| --- | --- |
| Search every range for the ID. | A single write's record lies under its key, so this reads all the records of 8,000 ranges for each question. |
| Keep every ID in one place. | Each single write with an ID would then be a transaction, with three commits in place of one. |
| Add a field to the answer that says what was searched. | A program that trusts the state does not read it. |
| **Demand the kind.** | Chosen. Leaving something out is now an error, and never a question about something else. |

Go has `TransactionStatus`, and `RequestStatus` needs a key. `KeyRequestStatus` is gone: it skipped the look among transactions, so it said "absent" for a transfer that was asked about under its payer.
Its other use, a span delete from the start of the keyspace, now takes `FromStart`, as the delete does. The new `seam request-status` exits with 0 only for "applied", so that `&&` in a script is safe.

A caller can still name the wrong thing outright.

| the request was | the question names | the answer |
| --- | --- | --- |
| a transaction | one of its keys | invalid, or unknown if its record lists no keys |
| a transaction | another key | absent, since a fee may rightly share its transfer's ID |
| a single write | another key, or a transaction | absent |

The last two rows are true of what was asked, and another caller who sends the same question needs just that answer. The manual's rule covers them: an absent request is settled by repeating it under its ID, and that repeat finds the record wherever it is.

## The position of a feed

| option | verdict |
| --- | --- |
| `Config.Cluster`, which existed. | It must be asked for, and an operator who moves a reader to the restored cluster changes it along with the endpoints. |
| Hide a hash of the cluster in the checkpoint's low bits, which commits leave unused. | Old programs would be safe with no edit. But a feed may begin at any timestamp, such as a clock's, and those bits would then be refused at random. |
| A field `cluster` beside the checkpoint. | A reader that saves only the first of two fields loses the check in silence. |
| **One piece of text, `CHECKPOINT@CLUSTER`.** | Chosen. There is one thing to save, and it works in Go, in gRPC and on the command line. |

The check is in the Go client, which the node's API and the command also use. It comes after the first round, which has no changes, because a new client learns its cluster from that round's first answer.
It also replaces that round's error, so a foreign position is not reported as too old or as the future.

Nothing that nodes store or send each other has changed. A node of the last release gives no position over gRPC, and refuses both new fields as unknown, so it never ignores them.

## What is left

A bare timestamp still begins a feed, since a copy begins at a pin or a scan. A program that saves only the checkpoint works as before, with the old risk. So do etcd's watches, whose revisions are numbers.
Copies of a cluster's folders have its ID, and take its positions.

## The tests

`TestSingleWriteIsNotCalledAbsentForWantOfItsKey`, `TestCallsOverHTTP`, `TestRequestStatusSucceedsOnlyForWhatApplied`, `TestAFeedResumesOnlyInTheClusterOfItsPosition` and `TestWatchResumesOnAnyNodeOfItsClusterAndOnNoOther`, with three mutants.
