# A flood of large puts or gets took a node past `node.memory`

**Found by** [the eighteenth check of the promises](../runs/promise-checks.md#the-eighteenth-check), in which `overload-large` took a node of 512 MiB to 564, on a machine far short of CPU.

**How it showed.** With `GOMAXPROCS=32` on four cores, beside 4, 8 and 12 busy loops, that seed failed three runs of three.

**The cause.** It was garbage. A heap profile showed about 100 MiB in use, and 3.8 GB allocated, of which 73% were copies of requests as they were read and decoded. No budget counts those once a request is refused.
The heap grew by up to 200 MiB within one collection, whose threads were waiting for a core. [Reads had a brake](bug-large-reads-outran-the-collector.md) for that, and requests had none.

The reads' brake had holes too. It came only before each group of 64, and not at all for reads that are routed again after a fetch or a wait for their range.

**The fix.** A request of over 4 KiB passes the brake as it is taken in, through frames, gRPC and HTTP. So does each read that has copied such a value, whoever routes it.
The process has one brake, which allows a sixteenth of the heap's limit between two collections, and at least 12 MiB.

Each figure is a node's most MiB in one of those runs, sampled twenty times a second.

| | 4 loops | 8 | 12 |
| --- | --- | --- | --- |
| before | **549** | **570** | **728** |
| requests are braked; the peaks then came with the gets | 442 | 481 | **533** |
| also fetches, and reads in groups of four | **585** | 459 | not noted |
| requests and fetches, with one tighter brake | **700** | 465 | 471 |
| requests and each read, with that brake, which was kept | 384 | 400 | 383 |

**The cost.** While the heap is over its limit, large requests and reads wait for a collection, and so does what follows them on their connection. Those runs served 157 to 208 puts, against 195 to 230, and 2,228 to 4,023 gets, against 3,509 to 5,330.
Compactions and replication make garbage too, and pass no brake, so this is still a bound by measurement.

**The tests** are `TestOnlyLargeRequestsWaitWhileTheHeapIsOverItsLimit`, `TestEachReadOfALargeValuePassesTheBrake`, and `overload-large`, which is unchanged.
