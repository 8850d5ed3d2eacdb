# The log's last write, with one sync

**Release 0.5 [went back to two syncs](two-syncs-again.md).** In release 0.4 a frame took one sync, which also wrote [a copy of it](../../internal/storage/raftlog/shelves.go). That halves a sync's time, and takes about 1 ms off the median write.
**It doubles the bytes that the log writes.** No design was found that is as safe as two syncs, is as quick, and writes much less.

## The problem

A start must tell a write that a power cut tore from one that was acknowledged and then damaged (R21). A second sync marked the log's end, and every write waited for it.
At 550,000 ops/s most slow writes were waiting for their leader's two syncs.

## What any design with one sync must pay

All that one sync writes may reach the disk in any order. So a state in which one of its writes is missing is a tear, and must open without an operator.
If the disk loses that write after the acknowledgement, the bytes are the same. The frame must therefore survive the loss of any one write, and then the other writes must hold as much as the largest.
A frame in one piece needs a whole copy. A frame in k pieces that lie apart needs a kth more, and k + 1 requests.

## The options

Three logs took 40 MB/s each and synced at most every 600 µs, beside three writers of tables that wrote and deleted 100 MB/s each. This was a small program on a quiet machine of 32 cores.
A time is from a record's arrival until it is durable, so 0.3 ms of it is that pace. Each figure is the median of six runs. The bytes are by calculation, for frames of 28 KB.

| | p50, p99 in ms | requests and flushes | MB/s of three logs | lost writes that hide a loss |
| --- | --- | --- | --- | --- |
| two syncs | 1.28, 3.5 | 3, 2 | 145 | 2 |
| a page of parity in the same write | 0.80, 2.3 | 1, 1 | 150 | **1** |
| that, written with `O_DIRECT` and `O_DSYNC` | 0.74, 2.2 | 1, 1 | 150 | **1** |
| three stripes and their parity, far apart | 0.92, 2.7 | 4, 1 | 185 to 210 | 2 |
| **a copy** | 0.88, 2.6 | 2, 1 | 290 | 2 |

Only the first and the last were built with their recovery.

- **Parity** gives up R21's promise against one lost write.
- **Stripes** keep it, and write a third less than the copy. They were slower than the copy in five of six runs, and in all six when nothing was deleted. A torn stripe must prove itself, so every sector of the stream needs a label, and every reader must take those out.
  With parity in line, the smallest frame takes 8 KiB of the file, and a full disk needs a second, packed format. Build them if a disk's bandwidth turns out to be the limit.
- **The copy** leaves the stream as it was. Only the copy needs labels: one that is not torn makes up for its frame.

## The design

A segment of format 7 begins with two *shelves*, of up to 512 KiB each, which take the copies in turn. A copy ends with the parity of the whole segment so far, as the mark does.
Each sector of a shelf has a label with the frame's sequence, and a checksum that includes its file and offset. A start finds the last sound frame, and looks at the next one's shelf:

| it finds | it | why that is safe |
| --- | --- | --- |
| a whole copy, or one that lacks a page | rebuilds the frame | Keeping a frame that was not acknowledged is harmless. |
| a later sequence on any shelf, or in the mark | refuses the store | The sync had ended. |
| a sound sector of an earlier frame, inside the copy | ends the log there | The sync never ended, unless the disk lost the copy and also spoilt the frame. |
| anything else, and the sync counter is at the last sound frame | ends the log there | [The sync failed](../bugs/failed-write-with-a-copy-cost-the-store.md), or never began. |
| anything else | refuses the store | Zeros and bad checksums prove no tear. |

A frame is still marked if it is its segment's first, is too large for a shelf, makes its file grow, or is in a log that may vote alone. So is every frame while the log takes more than `log.copy-rate`.
That is 100 MiB a second, or 2.5 times the main job's rate. It spares bulk loads the copies, and can be lowered for a disk whose bandwidth is capped. No such disk was measured.
The mark also follows once a second, and nobody waits for that. After a start the log goes on in a new segment, since a torn copy leaves no old sectors for another of its sequence.

## What it withstands

The model is `internal/testing/model/lastwrite`. A frame has one to five pages, and each page is new, old, a mixture of sound sectors, or garbled. `TestEveryStateOfACopiedWrite` puts the real code through the same states.

| the least that it takes | two syncs | parity | a copy, all labelled | **as built** |
| --- | --- | --- | --- | --- |
| bad pages, for an acknowledged frame not to be kept | 2 | 2 | 2 | 3 |
| garbled pages alone, for it to pass for a tear | never | never | never | never |
| bad pages for that, if some go back to being old | 2 | 2 | 2 | 3 |
| whole writes that the disk loses, for that | 2 | **1** | 2 | 2 |
| pages that a power cut garbles, for its tear to be refused | never | **2** | **2** | **2** |

Three things are weaker than with two syncs:

- A power cut that tears the frame, garbles two pages of its copy and writes all the rest of that is taken for damage. The store is refilled, and nothing is lost.
- The frame and its copy share one flush. A disk that ignores that flush loses both, where it had to ignore two. Such a disk was [already outside the fault model](../../docs/guarantees.md#outside-the-fault-model).
- The mark shows a log that was put back alone only if that is over a second old. The engine's note and the sync counter show it as before.

### The first of those stays

A small frame and its copy are three pages. A power cut that garbles all three leaves the same bytes as damage to them after the acknowledgement, so no rule on one disk can open the first and refuse the second.
Opening both would let damage pass for a tear, which two syncs never did. Two ways of narrowing it were worked out, and not built:

- Checksums of what each sector of a spare held before would let the frame prove its own tear. That helps only if the power cut garbles the copy and spares a sector of the frame, and costs a read of every spare.
- The store could open as one that may lack its last write, and count in no wide quorum (R19) until each range has recorded it. That would save the refill, but not a salvage after two such disks. It needs a model first.

A salvage now reads the shelves, and so keeps a last frame whose copy is whole, or a segment with one bad page. Shelves are twice as large as at first: a frame that gathered during a sync of 6 ms did not fit, and took three syncs, during which the next grew too.

## What it gains

Three nodes of 8 cores served 12 million accounts at 550,000 ops/s, with no fault. A trial build changed its way every half second, so that all ways met the same host and the same compactions.
The six runs of 29 s followed each other on one ledger, and waited 10, 2, 1, 4, 2 and 1 s for the host. Times are in ms.

| | a sync's p50 | write p50 | write p99 |
| --- | --- | --- | --- |
| two syncs | 1.38, 0.87, 1.12, 1.12, 1.92, 1.44 | 6.2, 5.0, 5.7, 5.7, 9.0, 7.6 | 29, 20, 14, 14, 59, 67 |
| **a copy** | 0.74, 0.45, 0.62, 0.62, 1.07, 0.65 | 5.2, 4.1, 4.4, 4.8, 9.4, 5.5 | 30, 13, 13, 14, 153, 40 |
| one write and no proof, which is unsafe | 0.74, 0.41, 0.49, 0.51, 0.80, 0.65 | 5.9, 4.1, 4.4, 4.4, 12.6, 5.9 | 39, 10, 13, 11, 69, 28 |

The last row also freed files in smaller cuts, which made no difference. So the copy has nearly all that one sync can give. **These runs show no sure gain in the p99**, which follows [what else is on the disk](sharing-the-disk.md).

Transfers in a closed loop, on three nodes of 4 cores, made 21,897 and 20,738 a second with two syncs, and 23,758 and 21,376 with copies. Those runs lasted 7 s each, and are too few to show a gain.

## Wrong guesses

- I expected two requests to cost much more than one, as an earlier trial on a busy host had suggested. It is the second round trip that costs.
- The shelves were first to be at the file's end, where a file with no successor would write over them. Giving them up safely took a mark that one bad page could undo.
- A mark that trails cannot simply take the place of one that is exact. If it is destroyed, the other says only that the log had reached the frame after its own. So a mark that alone vouches for a frame is preceded by that of the frame before, and such a frame takes three syncs.
- The simulator failed a sync, and kept the copy but not the frame. The store rebuilt it, saw that no power had been lost, and had itself replaced as damaged. It now does so only if the sync counter shows that the sync had ended.
- Files that had grown got shelves where the others were too small for them. The log kept leaving a file early for the next with shelves, and passed a small `log.max-bytes`.
