# Callers without a certificate

A UDP packet is authenticated as a whole, by Seam, before any library sees a byte of it. A connection that has shown no
certificate holds one of a bounded number of places, and a full port closes the slowest connection of the busiest address. Handshakes
take turns on a third of the cores.

## The problem

A review found two ways for a stranger to stop a cluster that runs with certificates.

- memberlist encrypts its packets, but does not authenticate the byte that names the encryption's version. Changing that byte of an overheard
  packet from 1 to 0 made it strip padding that was not there, and panic. One packet sent to each node ended them all.
- Connections to `/healthz` need no certificate, and had no limit. With 6,000 descriptors allowed, 6,000 idle connections left the store
  unable to open a file, and it stopped. Unfinished handshakes on the main port did the same.

## Packets

| option | verdict |
| --- | --- |
| Drop packets whose first byte is not 1 | It stops this panic, and leaves the library's parser open to the next one. A recorded packet could still be repeated without end, to any node. |
| Gossip only over TLS | Probes go to every store in turn, so each would cost a handshake, or a connection to every store. |
| **A tag over the whole packet, its recipient and a sequence number** | 32 bytes a packet. The library sees only what a peer wrote for this store, and sees it once. |

The receiver keeps a window of 64 numbers for each run of each sender, in memory. After it restarts, a recorded packet can therefore
be delivered one more time. That is a late packet, which gossip must bear anyway.

memberlist's TCP exchange had the same flaw, for a holder of a node's certificate. Its encryption is [no longer used](../bugs/bug-gossip-panic.md).

## Connections

| option | verdict |
| --- | --- |
| Stop accepting at a limit | The store survives, but silent connections then shut out every peer and client. |
| A limit for each address | Clients behind one proxy share an address, and so does every test on one machine. |
| Close the oldest | When thousands of real clients reconnect at once, each would be closed before its turn came. |
| **Close the one that has kept the node waiting longest, from the address with the most** | Time spent waiting for the node's own CPU does not count, so a crowd of prompt clients only queues. |

A connection is safe for its first 100 ms of waiting, and one in sixteen for 500 ms. A handshake may send 32 KiB, where Go's own limit is 256 KiB for a certificate
chain. A stranger's HTTP connection serves one request, so the turns ration those too. Clients with certificates may together have half of the descriptors.

These options were weighed by argument, and only the chosen ones were built.

## Under a flood

Three nodes were allowed 2,048 descriptors each, so 256 places on each port. Strangers at the clients' own address dialed both ports again
as soon as they were closed, from the clients' own process, on the nodes' four cores. Each row is 8 s; the first of two runs shared those cores with other work.

| strangers | failed puts | slowest first put of a new client | slowest put of an established client |
| --- | --- | --- | --- |
| none | 0, 0 | 27 ms, 7 ms | 5 ms, 2 ms |
| 6,000 that say nothing | 0, 0 | 4.1 s, 0.32 s | 123 ms, 9 ms |
| 1,500 that begin handshakes | 0, 0 | 2.7 s, 1.3 s | 483 ms, 441 ms |

A node's memory went from 46 to 87 MiB at most. We tried giving a connection only 20 ms for its first byte, to empty the kernel's queue
sooner. That was worse: a real client got no put through in 10 s, presumably since it was too short of CPU to send its hello in time.

## What is left

A stranger at the same address as a real client, more than 100 ms away, can have most of that client's handshakes closed (A18). So can a stranger with as many addresses as there are places.

No rule can save them all. A certificate comes in the client's second flight, so for one round trip the stranger can send, from the same address, just what the client does. A node keeps only so many handshakes, and
once more than that many begin within one round trip it must close or turn away some, with nothing to choose by. A longer grace for all only moves the loss to the kernel's queue, which all addresses share.
But [a lot lets one attempt in sixteen through](../bugs/bug-distant-client-shut-out.md), from up to 500 ms away. Connections that are open and clients at other addresses are safe.

With `--insecure` nobody is a stranger, and anyone may stop a node.
