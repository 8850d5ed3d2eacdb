# What bounds the blocks that scans hold

A scan that runs has a block of each table that it merges, and a block can be as large as a value. No budget counts those bytes (A14). They are bounded by number instead.

- A node runs eight scans at once, or one for each 64 MiB of `node.memory` if that is more, whoever asks (`store/scan.go`).
- A scan that waits has no buffers. `TestMergeIsNotMisledByALowerTableThatIsNotListed` and the mutant `scan-buffers` keep that so.
- The plan sets 80 MiB aside for the engine to compact and to read large values.

**The attack.** A node of 512 MiB was given up to 600 values of 1.5 MB at random keys, which left 1.4 GB on its disk. While more were written, a limited client sent 250,000 scans and counts from random keys, on 64 connections, in ten seconds.
The node took 434 MiB at most, of the 640 that it may; the writes alone had taken 328. Another client's puts, reads and transactions all succeeded, within 0.8 s. That was one run, and it found no bug.
