# Two flipped bits took the majority from every range

**How it showed.** Two nodes each had one flipped bit, in different ranges. The first set its store aside. Refilling it read the second's data, so that set its store aside too,
and every range that was not yet refilled needed an operator (P11, X14).

**The cause.** Any bad block failed the engine, and a store was set aside whole and at once, whoever needed it.

**The fix.** A bad page of a table now fails only the read that needs it. The store's log and votes are sound, so it goes on.

- It says that it is draining, so it hands over its leaderships and gets no new replicas. A sound replica then sends the snapshot that it could not.
- It stops, and is set aside as before, once every range of its own has a majority of live voters without it.
- It waits 3 s at least, and of two that drain the one with the lower ID goes first. So two that find damage at once do not both go.
- If an entry needs the bad page, the store cannot go on as it is, and is set aside at once. But if a range would then lose its majority for good, since another voter is dead or gone, only
  that replica halts, [as for data that makes no sense](f41-senseless-version.md). A first version always halted it, and a storm with one bad disk rightly failed on that.

**The tests.** `TestDamagedStoreVotesUntilItCanBeSpared` and `TestOnlyOneOfTwoDamagedStoresStops` fail without the fix, and
`TestBadPageHaltsAReplicaOnlyToSaveAMajority` holds both sides of the last rule. `TestTwoFlippedBitsLeaveEveryRangeItsMajority` is the
case on three nodes, behind the tag `system`.

**The cost.** A damaged store is replaced 3 s later, or for as long as another node of its ranges is away. Status shows it as draining meanwhile, and its log says why. Compactions of the bad table
keep failing, and in the end may stall its writes.

**What is left.** A store is still set aside at once for damage that keeps it from opening or proving itself whole: its logs, its manifest, its own records, or a table's footer or first block. So it is
for a sector that cannot be read. A range loses its majority if one store is set aside and a write to the other's bad page comes before it is refilled.

## A second reader

Writes that met the two bits still cost every range its majority, and so did two unreadable sectors. [That is fixed](bug-writes-to-two-bad-pages.md), and what this page says of entries
and of unreadable sectors no longer holds. Nor does what it says of [a table's footer or first block](bug-two-stores-cannot-open.md).

Since the engine now outlives a bad page, every use of an iterator was read for an error that passes for the end of the data. None was found. `TestBadPageFailsAReadOrLeavesItRight` spoils
each page of three tables in turn, and compares lookups, both kinds of scan, digests, exports and each step of garbage collection with the sound answers, before and after a compaction.
