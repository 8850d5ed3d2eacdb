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
So it takes about half of the backlog. To take it all would save a pass, but double the wait for the first change, and the disk. A quarter was tried first.
A round that turns out too large halves its period, as one in memory does. Later rounds load the runs' chunks through the same code that takes pages, so order and checkpoints have one implementation.

A long round was silent, and both the API and the packages take silence for a stuck node. So a late round repeats its checkpoint while pages keep coming. It goes on through a short lull, since a reader that leaves wastes the work. After a round has failed it does not, or one lost range would look like progress.

The model found two ways to stand still in the first draft. A spill that failed halved the reach of the rounds in memory. And one that was dropped unread was followed by another, for ever. A round in memory now follows each.

| a node's CPU for a change, with 4 GiB | over HTTP: 1 million behind | 10 million | to the Go client: 1 million | 10 million |
| --- | --: | --: | --: | --: |
| keys in order, before (the outside test's) | 10 µs | 238 | 4 | 88 |
| keys in order | 6.7 | 4.5 | 0.5 | 0.7 |
| random keys, before | 10.2 | 63 | 1.3 | 13.4 |
| random keys, by quarters | 8.3 | 7.0 | 1.1 | 3.3 |
| **random keys, by halves** | 5.5 | 5.9 | 0.6 | 2.4 |

Each is one run. The last row's longest waits for a change were 5 and 13 s, on cores that had ten times their load.
The target was a ratio of 1.5, and the Go client with random keys misses it. A million changes are still in the write buffers, and ten million are in tables, where a step costs about 0.3 µs. The model counts no more steps for a change at the larger size.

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

## Expiry

Each policy has its own goroutine. A pass takes one batch at a time and rests, until it is late and has found keys that are due. From then its batches under way double with each quarter of its period, up to 32 of 512 keys, in up to eight ranges.
A long pass makes the next begin late. The deletes queue in the ranges with the inserts, so at the peak it is the writers who are slowed.

The first design kept the transactions, and only ran 16 at once ("expiry: sweep each policy by itself, and hurry when late"). I took their cost for that of waiting. But every transaction passes one coordinator, which admits only so many bytes to a round.
So the width bought little, and payments would have queued behind 24,000 keys. A single delete now has a deadline, and expiry takes the path that the inserts take ("expiry: delete by single writes with a deadline"). At cluster version 4 it still uses transactions, two at a time.

| three nodes on 16 cores, inserts at their peak, an expiry of 10 s | inserts a second | deletes a second | the oldest key |
| --- | --: | --: | --: |
| before, with inserts held to 50,000 (the outside test's) | 50,000 | 31,000 | 50 s, and rising |
| 16 transactions, keys in order | 145,000 | up to 186,000 | 26 s |
| 16 transactions, random keys | 212,000 | 90,000 | 59 s, and rising |
| **single writes, random keys** | 153,000 | up to 280,000 | 15 to 21 s |
| the same on crowded cores | 24,000 | up to 40,000 | 14 to 20 s |
| keys in order, held to 50,000 | 50,000 | 50,000 | 14 to 16 s |
| the same on crowded cores, three runs | 23,000 to 32,000 | up to 40,000 | at worst 32 and 36 s, and 28 once batches were repeated |

At the peak a batch sometimes misses its deadline, or is refused for overload. That used to end the range's sweep, and would have starved its last keys, so the pass now repeats the batch, and at last goes on without it.
Deleting runs of due keys by a span was not built. It is much cheaper, but random keys have no runs until they are very late.

## The same shape elsewhere

These were found by reading. The first two have tests that count, in `cost_test.go`.

| where | what grew with the square | now |
| --- | --- | --- |
| `seam backup verify` | It read a file's index once for each of its spans, and a file can have thousands. | It reads it once. |
| a standby that is far behind | Each round of 256 manifests listed all that were left. | A round grows with the listing, so the names listed for a manifest stay under five. |
| `seam archive cat` | It compared every open file for each key. | The files are in a tree. It still holds a chunk of each run whose keys are mixed with the others'. |

A following backup takes all that it has missed in one round, by key, so it never had this fault.
