# Checking the promises from outside

**The problem.** The simulator shares its authors' idea of what can go wrong, and never runs the real sockets, processes
or clients. The promises needed a check written from the promises alone. It was written without reading the
implementation, and before the first cluster ran. [docs/promises.md](../docs/promises.md) says what it covers.

## Linearizability is not enough

Porcupine knows nothing of a read at T, and a whole-keyspace model with scans cannot be split by key. But every answer
carries a timestamp, and no value is written twice. So the judge sorts each key's versions into a timeline, and holds each
read at T to it by binary search. A scan is one snapshot exactly if each key that it covers, present or not, is right at its
timestamp, so scans split by key too. The timeline comes from the whole history, which is what catches a read answered
before a write with a lower timestamp was acknowledged. Porcupine then adds real time, for each key, and is told the
timestamps, which leaves it little to search: 78,000 operations were judged in 0.4 s on 4 cores.

## Unknown outcomes

The usual treatment, an operation that never returns, doubles porcupine's search for each. It was not tried, since a run has
hundreds. Instead:

- **Puts.** Every write asks for the previous value, so an applied put is always seen by someone. One that was seen gets
  its timestamp from the sighting. One that was not is dropped.
- **Adds.** Amounts are random 50-bit numbers, so the gap between two known totals names the adds in it. A second
  application or a loss is a gap that no unused adds explain. The search is exponential, so the workload leaves a counter
  after 8 unknown outcomes, and the judge fails as `undecided` beyond 22.
- **Deletes** leave nothing to see, and a span delete reports only a bound on its timestamp. In the timeline, each version
  seen gone is matched to a delete of its own. In porcupine, an unknown delete is a token, spent when a step needs the key
  absent. The cost is that each can excuse one lost write, so many keys are never deleted.

## Network faults without privileges

Namespaces and nftables drop real packets, but need root and packages, and `make test` may need only Go. A proxy at each
advertised address needs neither, but does not know who is calling. It finds out: a datagram's source port is its sender's
listening port, and a stream's socket is looked up in the kernel and then among the nodes' open files. A cut stream holds its
bytes and delivers them on healing, as TCP does, so nodes get very old messages too. What is lost is realism below TCP: a
dial to a cut-off or dead node connects, and then stalls or closes. Only the proxy was built.

Finding the caller went wrong twice, and both times it looked like a bug in Seam: nodes saw each other flap, and never
recovered. The first version read `/proc/net/tcp` for each connection. That lists every socket of the machine, and took 7 ms
when tried idle; at 75,000 lines it took 220 ms, dials timed out and were repeated, and the proxy ran to 20,000 open files.
The second asked `sock_diag` for the one socket, but still read every node's open files for each connection, and collapsed
the same way with seven nodes on a machine at a load of 140. Now a caller is identified only while a network fault is in
force, and connections share one census. The same seven-node run then passed, with about 220 files open.

## Does the check itself work?

- 1,000 histories of a correct in-memory model, with overlapping operations and late, unanswered writes, pass. About fifty
  hand-made corruptions each fail the check meant for them.
- The workload's etcd half ran for 30 s against three nodes of etcd 3.4.23, each killed and paused in turn: 78,262
  operations, 372 of unknown outcome, no violation. With current reads secretly made serializable, the same run failed
  `linearizable` on 75 keys and `snapshot` 44 times. This was a one-off, and is not in the tests.
- A real Seam cluster whose three disks are all rolled back fails `durable` for each lost write.
- One scenario was wrong. `fold` required that no boundary remain in the emptied span, but when the busy neighbors on both
  sides absorb the emptied ranges, their common boundary rightly stays there. It now counts the ranges that lie wholly in the
  span, and allows one, as it did before.

## First results

All on one shared 32-core machine whose load was between 30 and 200, through the proxies, so the times are upper bounds.
Storms on 3, 4, 5 and 7 nodes, about 40 minutes and 2.6 million operations with 22,000 merges and 5,700 subsumptions, gave no
wrong answer, lost write or crash. One of them ran nodes built with the race detector. The scenarios at full size:

| scenario | result |
| --- | --- |
| `load` | 1,000,000 keys in 473 ranges in 106 s, with a kill, a pause and a restart of all five nodes |
| `snapshot` | a node that missed 200,000 keys was whole in 3.5 s, by 16 snapshots |
| `fold` | 2,000 emptied ranges merged in 9.3 s |
| `fold-one-down` | in 12.2 s; the node was whole 4.1 s after its start, by 2 snapshots that subsumed 1,999 replicas, and answered 426 scans of the span exactly and refused 2,003 |
| `failover` | all of 2,000 ranges took a write 0.9-1.1 s after a kill, and 1.0-2.4 s after a freeze (three of each) |
| `restart` | 0.6 s for two of three, 0.5 s for a rebooted cluster |
| `forgetful`, all three | nothing answered for 30 s; writes 0.8-1.7 s after B's return |
| `merge-pause`, three times | **The 100 ms limit is not shown.** The longest write during 200 merges took 200, 748 and 105 ms, and between merges 214, 135 and 64 ms; p99 was 67, 53 and 9 ms, against 53, 32 and 10. It needs a quiet machine. |

One thing is unexplained. In one `restart`, while the second proxy was collapsing, a returned node refused reads at recent
timestamps for over 30 s, more than 45 s after its start. 135 more runs, three to twelve at once on one core, did not
repeat it.
