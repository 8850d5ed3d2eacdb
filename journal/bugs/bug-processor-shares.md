# A limited client's flood took the processor from the others

**How it showed.** One node of 512 MiB had two cores, and a client that was limited to a prefix flooded it for ten seconds. Another client did one put at a time (P45, P56).
No answer was wrong. The machine was crowded, so read the figures as orders of size. Each is the longest put of one run.

| the flood | before | after |
| --- | --- | --- |
| Resolves, in a range that has many holds | none was done in 5 s, and the node said that its disk did not answer | 0.6 s |
| scans that wait for thousands of holds | 3.3 s | 0.7 s |
| Commits that each read 2 MiB | 3.2 s | 1.0 s; up to 2.3 s in other runs |
| large batches of empty requests, on 500 connections | 1.9 s | 0.07 s |
| small batches that decode to 1 MB each, on 500 connections | 3.3 s | 0.06 s |
| tiny batches of reads, on 500 connections | over 5 s | 0.04 s |
| HTTP/2 frames that ask for nothing, on 500 connections | none was done in 5 s, and **the node took 1,540 MiB** | 0.09 s, and 160 MiB |

**The causes and the fixes.** All but the reading ahead concern only a certificate that may not write every key. Any other could stop the writers by holding their keys.

| cause | fix |
| --- | --- |
| The scheduler is fair among goroutines, so each busy connection bought a share of the processor. | A certificate's connections and streams parse, decode and submit in turns, as many at once as there are cores (`rpc/turn.go`). A turn is never held while waiting. At the HTTP port it has four requests under way. |
| Each gRPC connection read up to 4 MiB ahead before it was charged, and went on once it had been dropped. | It is charged as it reads, and reads ahead only while the pool has room. This is for every caller. |
| The budget counts bytes, and let in seconds of work. A worker took all that had arrived, and the log keeps its order. | A worker takes 512 keys of each certificate in a round, at most once a millisecond, and the shortest queue first (`store/turns.go`). A range that is behind in applying catches up first. |
| Writes that an entry had no time for were first in the next one too. | They wait for another turn. |
| Reads that wait are compared with the holds after every entry. | They count eight times in [the bound on such work](bug-burst-of-prepares.md). |
| An etcd call that was passed on counted as its node's, so one caller could use up that bound, or any other share, for all the node's callers. | The tag already had a hash of the certificate. One bit of that now says that it is limited, and the leader counts the call as that caller's. |
| A node's etcd callers shared one coordinator. Beside 3,000 transactions that waited for their caller's own key, another's took 315 ms for 7. | Each limited certificate has a coordinator of its own. |

**Also tried.** Having a certificate's connections yield the processor one at a time, with no turn held, did not work. Goroutines that waited for the garbage collector let all the others through, and the put still took over 5 s.

**The tests** are those of `store/turns_test.go` and `rpc/turn_test.go`, `TestMoreStreamsBuyALimitedCallerNoMoreProcessors`, `TestCallsThatANodePassesOnCountAsTheirLimitedCallers` and `TestTransactionsThatWaitHoldBackOnlyTheirOwnCallers`.
The turns at the HTTP port have no test: a flood of requests for metrics did no harm before or after.

**Prepares that fill their caller's bound** make the range refuse that caller's other writes too, as overload. That ends by itself: a Prepare waits for a second at most, and the calls are counted afresh within 10 ms.
It cost others only through the etcd API, in the two ways above. `TestPreparesThatFillTheirCallersBoundCostNobodyElseAndEnd` shows both halves.

**The cost.** A limited certificate gets at most 512,000 keys a second through each worker, and fewer where others make the rounds long. Its reads that wait for a key with 2,000 holds are refused beyond 2,000, where that was 16,000.
A share has 15 bits of hash, where it had 16. One bit of a tag that a node sends has a new meaning. Nothing stored has changed.

**What remains** is the length of one turn. It is counted in keys, since what they will cost is not known before they are applied. The dearest turns that were found take about half a second.
The longer waits beside large Commits were spent in writing their 2 MiB decisions to the engine. The disk is not divided by certificate, and large puts take it likewise.

## A second reader

**Wrong answers.** None was found. Only a node's certificate is believed about the bit in a tag, and the bit can only take freedom away. A coordinator stores nothing that an answer depends on, and a new one learns a recovery's generation as any new client does.
Only the command line calls `Settle`, and its client has one coordinator. A call that waited for its turn is routed again if its range has split or gone.

**Deadlocks.** None was found by reading. A turn is ended before each wait for a socket, for room or for the pool of decoded bytes, and a gRPC reader that is relieved leaves its turn to its successor. A stalled HTTP reader keeps only its own certificate's places.
Two delays were read and not played: a range that is behind in applying holds up its caller's other calls at that worker for up to 100 ms, and reads that hang on a disk keep their caller's turns until the store is found hung.

**A lone limited caller** loses nothing that shows above the noise. These are runs of 3 s in a closed loop, against one node on two cores.

| workload | limited, before | limited, now | unlimited, now |
| --- | --- | --- | --- |
| `ledger`, thousands of requests a second | 118, 123 | 118, 129 | 136, 116 |
| `transfers`, thousands a second | | 9.1, 10.3 | 11.0, 10.2 |

**The flood of questions** in `intruder` had slowed the others' round of calls to over 30 s, with everything on two cores. Most of that is the scenario's own doing. Its 24 attackers encode each batch anew, in the process that also runs the others' clients and the proxies between the nodes.

| on two cores, unless it says otherwise | the round |
| --- | --- |
| as it is | 32 s |
| with one turn for each certificate, where there were two | 22 s |
| the attackers send one batch that was encoded once | 7 s, 8 s |
| that, and the nodes have two cores to themselves | 3 s |
| as it is, on four cores | 8 s, 8 s |

**The waits beside large Commits** are a bug, since one client should not delay the others so. They are part of [the known issue `flood-of-large-writes`](bug-flood-of-large-writes.md).
