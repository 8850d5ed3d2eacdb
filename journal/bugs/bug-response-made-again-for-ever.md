# A response that could never fit was made again for ever

A read that finds no room in the clients' pool waits its turn and begins again. Nothing ended that if the response could not fit even in an empty pool.
A read-only etcd `Txn` of two lists of 36 MiB did so on a node with a pool of 32 MiB. Each list was within the largest response, and their sum is weighed only after the second.
The call ran until its caller's deadline, and kept the first place in the line. It was found by reading, and was never released.

Each attempt starts with twice the room of the last, up to the pool's limit. The third refusal beyond that limit is now the caller's answer.
A test of the size alone would not do, since what the connection's other calls hold can also keep a response from fitting.

| | before | after |
| --- | --- | --- |
| `TestTxnOfListsThatNeverFitGetsAnError` | no answer in 10 s | `ResourceExhausted`; the test takes 2 s |
| `TestResponseThatNeverFitsIsRefused`, pages read for a list of 160 | 60,147 in a simulated minute | at most 640 |

The mutant is `line-not-for-ever`.
