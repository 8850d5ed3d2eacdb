# A thousand nodes that all dial one

With TLS, 1,000 nodes [collapsed](../runs/fleet.md#a-storm-of-handshakes) within seconds of the promise check's start.

## The cause

The check has every node use the same few ranges, so every node's own client dials the same few leaders. A leader shakes hands with one caller at a time, and a thousand take some seconds.
That is harmless by itself. But five rules, each made for a cluster of three, took a slow handshake for a fault, and answered it with more handshakes:

| after | a node would | which cost |
| --- | --- | --- |
| 0.15 s | dial again, and shake hands on each attempt that connected | up to seven connections for one |
| 0.2 s | have its store watch that leader, to look for a detour | two more handshakes, and heartbeats for 40 s |
| 0.3 s | ask a new relay at each tick, and each relay dialed the leader | ten more a second, for each slow peer |
| 0.8 s | drop a connection that had no answer | one more |
| 3 s | give up, and join the line again | the leader still did the first one's work |

The busy machines then answered late themselves, and so it spread. The first attempt at a cure had bounded only the first and third of these.

## The decision

**A node's patience with a new connection grows by 4 ms for each store** (`socket.Patience`), since each may be ahead of it in the line. It stretches the timeout, the repeats and the search for a detour.
A cluster of five is as it was. Among 1,000, a node's client finds its way around a cut link after 4 s. Elections do not wait for any of this.

Three bounds go with it:

- Of a store's many peers, five are tried as relays, and then one more every 3 s.
- A relay with 16 dials under way begins no other. After the loss of a zone, every store used to dial every lost one.
- A node makes no handshake for a caller that has hung up while it waited.

| not chosen | why |
| --- | --- |
| A limit on all of a node's dials | Dials to a frozen zone would fill it, and keep out those to healthy stores. |
| Resuming TLS sessions | These are first meetings. Handshakes were also only a third of the CPU. |
| Serving the newest caller first | A flood from one address would bury an honest caller there. |
| Gossip by UDP, with certificates | Its key would stay with a revoked node. So a probe still costs two handshakes a second, which is about 0.5% of a core. |

## The test

The question was written before the machines were rented: **with these changes, do 1,000 nodes with TLS outlast the promise check?**
The collapse has been seen only at that size. Both builds ran once on the same 100 machines, the new one first. The changes were not timed one by one.

| | before (317f6aee) | after |
| --- | --- | --- |
| all nodes live | after 72 s | after 42 s |
| one machine's dials a second, 30 s into the check | 2,295 | 28 |
| ranges unavailable by then | 423, and doubling in 5 s | 0 |
| the check | stopped after 36 s | 303,195 operations, and all held but `recovery` |

The same run profiled 40 idle nodes. A seventh of their CPU went to their clients' connections, each of which read the certificates' files every 2 s. They now wake together, and share one reading.
