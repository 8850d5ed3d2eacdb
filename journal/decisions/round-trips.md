# Packets, wake-ups, and what waits around a fault

Two stores now write both ways on one TCP connection, a connection's reader sends small answers itself, and sockets are read without telling Go's scheduler.
With [the witnessed read](witnessed-reads.md), that takes nine servers to about 2 packets for an op. The aim of 130 µs of CPU for an op is **missed**: it can be had by running on one processor, but only at a worse p99, so Seam does not.

## The problem

Nine servers on separate machines, at 30,000 ops/s, sent 3.4 packets for an op and spent 232 µs on it, ten times what an op costs at saturation. A large cluster is always in this state, since each connection has little to batch.

The figures here are from nine virtual machines of 4 cores and one driver, with 300,000 accounts in 90 ranges. A round trip between them takes about 1.5 ms, and their hosts are shared. Packets are the TCP segments that the servers
sent, from `ss`. CPU is the servers' processes'. Each p99 is in ms, and is the median of three periods of 4 s.

## Before and after

`4c569aa` and `73ce0a1` took turns, each time on a new cluster. The later one has other changes too, among them transactions and hedged follower reads.

| | the aim | before | now |
| --- | --- | --- | --- |
| packets that the servers send, for an op | 2 | 3.17, 3.20, 3.19 | 2.00, 2.00, 1.93: met |
| of those, bare acknowledgements | | 0.81, 0.80, 0.80 | 0.38, 0.39, 0.36 |
| server CPU, µs an op | 130 | 198, 209, 199 | 190, 192, 182: **missed** |
| the servers' whole machines, µs an op | | 476, 503, 480 | 423, 432, 403 |
| write p50 | | 3.8, 4.3, 3.7 | 4.0, 4.2, 3.7 |
| write p99 | no worse | 10.0, 16.0, 8.2 | 8.3, 12.2, 7.4 |
| current read p50 | | 3.3, 3.5, 3.1 | 2.0, 2.1, 1.8 |
| current read p99 | no worse | 9.3, 14.8, 6.8 | 4.7, 6.4, 4.5 |
| follower read p99 | no worse | 6.0, 8.2, 3.7 | 4.4, 6.0, 4.3 |

## Bare acknowledgements

Each store dialed its peer and only wrote, so nearly every packet drew an acknowledgement with no data.

1. **Delay them,** by clearing `TCP_QUICKACK`. The sender's window counts packets, so ten small unacknowledged ones could stall it until a timer fired. Not built.
2. **One connection for a pair,** whoever dials it. A node whose port is firewalled could then keep its leaderships through connections that it had dialed, while no client could reach it.
3. **Each dials, and both write on the lower ID's.** The higher one does so only while its own connection answers a probe, two or three times a second, and only if both lead to the same process.

Seam does the third (`f579a14`). With the witnessed read in both, bare acknowledgements fell from 0.57, 0.56 and 0.56 for an op to 0.36, 0.37 and 0.36, and all packets from 2.2 to 2.0. The CPU did not change measurably.
The rest are probably TCP's rule of acknowledging every second segment.

Receipts now travel among the data, where one could queue behind a large message. So any byte that arrives counts as one.

## Where the CPU goes

Not into packets, as I had expected. A server's threads go to sleep about 17,000 times a second, five times for each op, and on these machines each such turn costs some 40 µs. A quarter of them are the Go runtime's monitor thread,
which a system call wakes in an idle process and which then polls every 20 µs. Most others are threads woken for a goroutine that the waker was about to run itself. A server also syncs its log 1,400 times a second.

| tried | runs | CPU, µs an op | packets | write p99 | kept |
| --- | --- | --- | --- | --- | --- |
| the reader sends a small batch's answers itself | 2 pairs | 183 and 203, against 189 and 209 | the same | alike | yes |
| reads and writes of sockets bypass the scheduler | 2 pairs | 194 and 177, against 203 and 184 | the same | alike | yes |
| both of those | 3 | 187, 191, 194 | 2.07, 2.06, 1.98 | 10.7, 7.5, 11.9 | yes |
| and the client sends a node at most one batch in 1 ms | 2 | 188, 186 | 1.67, 1.70 | 6.5, 7.0 | no |
| two processors, and a monitor that is kept from waking | 2 | 159, 159 | 2.01, 2.02 | 9.6, 11.9 | no |
| one processor, likewise | 2 | **120, 120** | 1.81, 1.73 | 9.3, 12.8 | no |

The gains of the first two are about as large as the noise, though each had the same sign twice. The last three are in `87a2996`, and were removed in `56200e1`.

- **Pacing the client** halves its packets and saves the servers no CPU, since it is the writes' replication that wakes them. It adds 0.5 ms to every median. Its p99 was no worse, and the machines as a whole spent a tenth less, so it may deserve another try where the network is the limit.
- **Fewer processors** is the only thing that reaches the aim. In an earlier series on quieter hosts, one processor had a write p99 of 9.9 where the default had 6.7 to 8.4, and the median write is 0.4 to 0.8 ms slower. That is with no compaction to speak of and a quick disk.
  One compaction or one slow sync would hold the only processor for 10 ms. A node that followed its load would find that out too late for those requests, and it would save CPU only while it has plenty.

What is left to try is to run a worker's round on the thread that brought its input, which would save the same wake-ups without giving up processors.

## Current reads of half a second

Around a pause, the longest current read had sometimes taken just over 0.5 s. Two timeouts have that length, and each could be reached.

- A read was done just before its range was merged away or changed leader. One follower denied it, and the leader waited for the other, which was paused, until the round timed out. It now refuses such a read as soon as its own replica
  has moved on, and the client reads again. The script `bug_read_waits_for_a_paused_voter` forces both cases.
- A client with an old route sent a read to a former leader that was paused, and waited until it gave the connection up. It now asks elsewhere after 100 ms, as it did for follower reads. This one was found by reading.

On three separate machines at 60,000 ops/s, with ten merges a second, each node in turn was drained and paused for 3 s. The longest current read took **513, 25 and 552 ms** in three runs of `4c569aa`, and **68, 34 and 70 ms** in three of `73ce0a1`.
Witnessed reads avoid the first wait too, and the runs do not tell the causes apart.

## A kill

After `kill -9`, the slowest requests take 0.2 to 0.45 s. Most of that passes before any peer can know: the dead process's port stayed open for 170, 227, 251 and 257 ms in four runs, and the longest current reads in those runs took 218, 285, 312 and 314 ms.
Linux frees a process's memory before it closes its sockets, which is probably the reason. Only a timeout shorter than that would help, and it would also depose leaders that are merely busy.

The aim was a write p99 of 10 ms in every second of the node's catching up. **That is not met**, and nothing was changed for it. The node was killed and restarted 4 s later:

| | the worst second's write p99: before the kill | in the 14 s from the restart |
| --- | --- | --- |
| three separate machines, 60,000 ops/s, four runs | 11, 25, 11, 9 | 35, 14, 11, 10 |
| one machine and one disk, 150,000 ops/s, on a busy host | 29, 11 | 78, 28 |
| the same with `snapshot.rate=24MiB` | 12, 42 | 25, 25 |
| the same with a log long enough to need few snapshots | 17, 8 | 38, 22 |

The hosts were too noisy to show the limit either way: most runs broke it before the kill. One thing stands out. On one disk, the first second after the restart had a write p99 of 18 to 25 ms in all six runs, while reads were hardly slowed in five of them.
On separate machines that second was like any other in three runs of four. So it is probably the returning node's own writing, which reached 500 MB/s, on the disk that the three share. Slower snapshots did not cure it.
