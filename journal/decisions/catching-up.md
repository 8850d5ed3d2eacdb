# Catching up at a level cost

A feed, a restore and expiry each got slower, or stayed as slow, the more they had to do. An outside test found all three.
The figures are from a machine that was shared with much other work, so the CPU for a change says more than the rates do.

## A feed

History is by key and a feed goes by time. With a backlog of N and memory for M changes, the rounds passed over N²/M entries.

| option | verdict |
| --- | --- |
| Skip the blocks that are too new | **Built.** It is all that keys in order need, and costs ten bytes of index for a block. With random keys, every block has something of every round. |
| More memory, or only keys in it | No. It moves the wall by a constant. |
| A log by time, written with the data | No. It doubles the writes of every watched span, and is a new format. |
| An index by time on each node, made when a reader lags | No. It needs a seek for each change. And it must hear of every write beneath the closed timestamp: a lock, a load, a mend, a snapshot. To miss one would lose a change. |
| **The reader sorts a share of its backlog on disk** | **Built.** Its reads are ordinary ones, and the file is only a copy: if it is lost, the ranges are read again. |

Each page says how many entries its replica passed over. If a round took over eight steps for each change that memory held, the next is made long enough for two, and may spill.
So it takes about half of the backlog. To take it all would save a pass, but double the wait for the first change, and the disk. A quarter was tried first, and the table below is of that. In the Go client, where a node does little but step, it gave 1.1 and 3.3 µs for random keys.
A round that turns out too large halves its period, as one in memory does. Later rounds load the runs' chunks through the same code that takes pages, so order and checkpoints have one implementation.

A long round was silent, and both the API and the packages take silence for a stuck node. So a late round repeats its checkpoint while pages keep coming. After a round has failed it does not, or one lost range would look like progress.

The model found two ways to stand still in the first draft. A spill that failed halved the reach of the rounds in memory. And one that was dropped unread was followed by another, for ever. A round in memory now follows each.

| one node of 4 GiB, over HTTP: its CPU for a change | 1 million behind | 10 million |
| --- | --: | --: |
| keys in order, before | 10 µs | 238 µs |
| keys in order | 6.7 | 4.5 |
| random keys | 8.3 | 7.0 |

**What is left.** A spill is bounded by an eighth of the free disk, and by its index in memory: about 3 million changes on a node of 512 MiB, and 50 million on one of 4 GiB. From twice that, random keys cost more steps again, but 250 to 500 times fewer than before.
The part of one timestamp that outgrows memory is read from the ranges. Tables that 0.4 wrote have no earliest timestamp until they are compacted, and nodes of 0.4 report no steps.

## A restore

| option | verdict |
| --- | --- |
| Roll the rounds up in the place | No. It does nothing for the backups that exist, and is a job that nodes must share. |
| Read each chunk once, and send its versions to the ranges | No. Every overwritten version would go through Raft, a restore could no longer go on from the ranges that it has finished, and a whole round needs the merged state. |
| Nodes sort a share each, and serve it to the others | Not built. It reads the place once, but a node's loss then costs the others' parts too. |
| **Each node sorts the wide chunks that it needs, once** | **Built.** It is inside `backup.Image`, and changes no message or format. |

The place is read once by each node, however large the data. Copies beyond 24 MiB go to a scratch file, which is read twice over the whole cluster. Narrow chunks are read from the place as before.
With 43 MiB in 48 ranges and 14 MiB of changes in 60 rounds, three nodes read 2.6 bytes for each byte of changes, where they had read about 90.
A node used to forget a run after ten minutes, however busy. It now keeps one for as long as parts are being finished.
