# Locks stay out of the write buffer

## The problem

A range saves its locks, and a home its batches, with the entry that changed them (R31). Each was copied into the engine's write buffer, and deleted from it some 10 ms later.
By calculation that was about 750 bytes for a transfer, against 500 that last. A profile of allocations showed the rest: a home's track soon had too much deferred, so all its batches were also logged as packs, flushed and compacted.

## The options

| option | what came of it |
| --- | --- |
| Leave them out, and rebuild them from the log at a start | Argued only. The log would have to be kept from the oldest lock on, which may be stranded for days. |
| Shorten them, by leaving out what a key shares with the last | Argued only. It saves about a tenth, and lists could no longer be read in place. |
| **Keep them beside the track's record, until that is stored** | Chosen. A track's record was already stored only when its buffer is sealed or its changes are packed. |

The track keeps a reference to each new record, and drops it if its deletion comes first. What is left is stored just before the track's own record, so a crash still leaves the locks of exactly the entry that it keeps. Nothing on the disk has another form.
A track keeps 64 such changes at most, and their bytes count towards what it may defer.

## Measured

Three nodes and the driver shared four cores, at their peak. Each figure is one run of 11 s, beside other work.

| | before | after |
| --- | --- | --- |
| garbage for a transfer on three nodes, KB | 22.4 | 16.5 |
| share of the CPU in checkpoints, and in Pebble's log, flushes and compactions | 7% | none that showed |

[The stages of a transfer](../runs/transfer-stages.md#afterwards) have it on a quiet machine. A buffer now holds about twice as many transfers, so a start may have as many more to apply again. That was not timed.
