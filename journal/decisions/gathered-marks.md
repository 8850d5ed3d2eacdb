# Gathered marks

A current read through the etcd API must be no earlier than any acknowledged write, so it hears the high-water marks of a majority of every range's stores.
Each node used to ask them itself. Among more than 12 stores, one node now asks for all.

## The problem

With N nodes serving such reads there were N² questions for each round, and N² connections. While ranges moved, nearly every answer also listed all the
voter sets, since two directories seldom agreed in every one.

## Options

A round cannot hear fewer stores: any that it skips may be part of the majority that has just acknowledged a write. What can change is how many rounds there are.

| Option | Why not |
| --- | --- |
| Read at the clock's time plus its greatest error | It rests on clocks, which nothing else does. |
| Marks spread by gossip or heartbeats | They are from before the read began. |
| One range gives out every timestamp | Every write would pay a round trip, for the sake of one API's reads. |
| Every write's mark is sent to a few stores before it is acknowledged | The same, and those few would stop all writes by failing. |
| A tree of gatherers | It bounds the gatherer's connections too, at a round trip more for each level, and each inner node can fail. It is the next step, beyond some hundreds of stores. |
| **One gatherer, whose rounds all share** | Chosen. It costs one round trip more, and the guarantee is as it was. |

Any node's round will do if it began after the question, so the gatherer needs no election and no state. Nodes pick the live store with the highest ID,
and ask the next two if it is slow. Its rounds are 20 µs apart for each store, so it asks at most 50,000 questions a second however many there are.
It sends a digest for each of 64 parts of its voter sets, and a store lists only the parts that differ.

## Measured

48 processes on 4 cores, with 500 ops a second through the etcd API, spread over all. One run each.

| | before | after |
| --- | --- | --- |
| read p50, p99 | 29, 168 ms | 11, 60 ms |
| write p50, p99 | 15, 110 ms | 4, 35 ms |
| writes to sockets and files a second, median node (idle: about 500) | 1,156 | 743 |
| the same, of the gatherer | | 7,798, and 37% of a core |
| sockets of the median node | 149 | 128 |

Among 24, the median node's writes went from 1,210 a second to 771, and reads took 4 ms both ways. 96 processes overload those cores even when idle.
There it served 486 of the 500 ops a second, with a read p50 of 310 ms and 150 sockets a node. The version before had 252 sockets, and its run was stopped before it had reported.
The 300 processes that showed the problem were not run again. A storm on 15 nodes, which are enough to have a gatherer, passed the outside checker.

## What still grows

- The gatherer has two connections for each store, and a round takes longer with more. Every other node's cost for the marks is constant.
- A node that forwards requests for the whole keyspace keeps a connection to each leader's store. That is most of the 128.
