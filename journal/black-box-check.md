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
listening port, and a stream's socket is found in `/proc/net/tcp` and then among a node's open files. A cut stream holds its
bytes and delivers them on healing, as TCP does, so nodes get very old messages too. What is lost is realism below TCP: a
dial to a cut-off or dead node connects, and then stalls or closes. Only the proxy was built.

## Does the check itself work?

- 1,000 histories of a correct in-memory model, with overlapping operations and late, unanswered writes, pass. About fifty
  hand-made corruptions each fail the check meant for them.
- The workload's etcd half ran for 30 s against three nodes of etcd 3.4.23, each killed and paused in turn: 78,262
  operations, 372 of unknown outcome, no violation. With current reads secretly made serializable, the same run failed
  `linearizable` on 75 keys and `snapshot` 44 times. This was a one-off, and is not in the tests.
