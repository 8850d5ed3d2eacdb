# Node's etcd3 paid twice

## How it showed

Transfers by the STM of `etcd3` paid up to three times in 18,000 twice, with no error, when a node was killed.

## The cause

The first guess was `Unknown`, which Seam gave a `Txn` that had committed and had no response. That was wrong: no run ever saw that code.

`etcd3` 1.1.2 repeats any call that ends in `Unavailable`, `Unknown`, `ResourceExhausted`, `Aborted`, `Internal`, `Cancelled` or `DeadlineExceeded`. The repeat of a `Txn` that has applied fails its compares.
The STM takes that for a conflict, and makes the transfer again. Every repeat was logged, against three processes:

| Fault | What was repeated | Paid twice before | After |
| --- | --- | --- | --- |
| A node that 32 callers use is killed, three runs | 8 to 17 calls, for gRPC's own "Connection dropped" or "ECONNRESET" | 1, 0, 0 | 0, 6, 0 |
| The same, with the library's repeats off | nothing; the callers got the errors | | 0, 0, 0 |
| A node that they do not use is killed | nothing | 0 | 0 |
| The other two nodes pause for 17 s, under two callers | Seam's `Unavailable` with "outcome unknown" | 2, with no error | 0, and two errors |

So the reported case is the library's repeat after a broken connection, which no server can prevent. [The guide](../../docs/etcd.md#what-a-library-repeats) says how to turn it off. The last row was Seam's.

## The fix

A write that may have applied, or has, ends in `DataLoss`.

| Other codes | Why not |
| --- | --- |
| `Unavailable`, as etcd's "request timed out" | It is repeated. It was chosen by reading Go's client alone, which does not repeat writes. |
| `FailedPrecondition` | It is not repeated, but a caller would take it that nothing happened. |

`TestWriteThatMayHaveAppliedEndsInACodeThatNoLibraryRepeats` fails with the old code.

## Changed fault tests

The replay's callers excused `Unknown` for a `Txn`, and now excuse `DataLoss` in its place. They judge its outcome as before.

## A second reading, beside etcd

A proxy dropped the answer to the STM's `Txn`, and then the connection. Each figure is of five transfers by `etcd3` 1.1.2.

| | etcd 3.4.16 | Seam |
| --- | --- | --- |
| no fault | none paid twice | none paid twice |
| the library's defaults | 5 paid twice, with no error | 5 paid twice, with no error |
| its repeats off | none paid twice, 5 errors | none paid twice, 5 errors |

Could a node notice the repeat? It has the same bytes as the `Txn` of a second caller who read the same balance and pays the same amount, and it may come on any connection.
Answering it with success would lose that caller's payment. Answering `DataLoss` whenever the keys look as if the `Txn` had applied would turn every conflict on a counter into an error, where etcd says `succeeded: false`.
So the showing stands: no server can fix this.
