# Stale sectors of a table gave wrong values

**How it showed.** 64 KiB of a table were given what an older table had at the same offset, as after a lost or misdirected write. Reads returned the older
values, and a compare-and-swap on them was acknowledged (P42). It was also known that a table could pass for a twin of its size and first entry, or be swapped while
the node ran.

**The cause.** Pebble's checksums cover a block's bytes, and say nothing of where it belongs. The same was true of the manifest, and of the blocks within one write-ahead log:
two blocks in the middle of a long record could stand in for each other, and a wrong value was then replayed.

**The fix** is in `enginefs`, beneath Pebble, so it needs no knowledge of Pebble's formats. Each engine has a random key, in the file `KEY`.

- A table's file ends in a seal: a sum for each page of 4 KiB, salted for the file and the offset, and a footer that ties the salt to the key, the name and the size.
  Pebble and the direct table reader both read through `enginefs.Table`, which gives out no byte unchecked. An ingested table's footer is rewritten when it gets its name.
- Logs and manifests are XORed with a stream made from the key, the name and the offset. Foreign sectors read as noise, and the receipts tell that from a torn tail (R21).
- The Raft log's frames already named their file and their place. `CLUSTER` or `PEERS` with the other's sectors now counts as damaged, where it could stop the node from starting.
- The engine writes no blob files.

| option | why not |
|---|---|
| Mix the file and offset into each block's own checksum | Pebble hides where its blocks end from the file system, so every table would be written twice. |
| Mask tables too | It costs no memory, but an ingested table would have to be rewritten whole when it gets its name, and no table could be searched for a value by hand. |

The simulator's disk and the storms' fault `damage` now also plant stale and misplaced sectors.

**The tests.** `TestStaleSectorsOfATableAreDamageToEveryReader`, `TestTwinOfATableIsDamage` and `TestMisplacedBlockOfALogIsDamage` each fail without their part of the fix.
`TestStaleSectorsGiveNoWrongAnswer` is the case on three nodes, behind the tag `system`.

**The cost.** The engine's format changes, and Pebble's own tools cannot read the folder. Tables are 0.1% larger. The direct reader keeps that 0.1% in memory, within the
summaries' share: with data of 50 times the memory, a key that is nowhere costs 0.42 reads of a block, where it cost under 0.35. Reads are widened to whole pages. Each of Pebble's reads makes
a second, small one for the sums. An ingest syncs twice more.

**What is left.** A copy of a store has the same key and gives out the same names. So a whole table of a copy is found only at start-up, by its size and first entry, and a copy's
log of the same number only by the receipts. A small file that is replaced by its own earlier version is an old copy, and is left to the rules for those.

**Changed tests.** `starve`, in the tests of the filters' widths, adds the seals' memory to its budget, so that the filters have what they had. The mutant `twins` is now caught by
`TestTableOfACopyOfTheStoreIsFound`, since the seal finds the twins of `TestTableInAnothersPlaceIsFound` first. Two more kinds of harm change what each seed with a bad disk plays.

## A second reader

The seals and both readers were read, and each page of three tables was spoilt in turn (`TestBadPageFailsAReadOrLeavesItRight`). No wrong byte came out. An earlier `CLUSTER` or `PEERS` in its own place
was not tried then; an earlier `CLUSTER` [was a bug](bug-founded-again.md). Of the changed tests, `starve` is weaker by the seals' memory, which is a fifth of its budget. That is the cost which is recorded above, and no answer depends on it. The others are as strict.
