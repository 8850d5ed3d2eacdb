# Two stores that cannot open take the majority from their ranges

This is fixed in part (`two-stores-cannot-open`; F39, X14). It costs availability. No answer is wrong, and the folders are kept.

## How it showed

Two nodes each found a flipped bit as they started. Both set their stores aside at once, and every range that they shared needed `seam range recover`.

## Fixed: tables

A running store outlives a bad page of a table, and votes until it can be spared. But opening reads the first entry of every table, to find a file of the same name and size from a copy of the store. Any bad page
that this check met ended the store, though nothing else needed that page.

The check now passes a damaged table if no such twin could then be read, and the store runs as for any bad page:

- If the first block is bad, the file must have the table's last entry, which is evidence of the same kind.
- If the file cannot be opened, for its seal, footer or properties, no reader can open it either. Every read that needs it fails.

`TestEngineOpensWithABadPageAtEitherEndOfATable` fails without the fix, as does `TestTwoStoresThatFindBadTablesAsTheyOpenLeaveRangesTheirMajority`, behind the tag `system`.
`TestTableOfACopyIsFoundThoughItsFirstBlockIsBad` holds the other side. The cost is that such a store is replaced 3 s later, or when its ranges can spare it.

## Impossible: the same part of two logs

A, B and C are a range's voters. In one history A and B acknowledge a write that C misses. In the other they acknowledge a different one, or vote for a new leader. Then the bytes that they last synced are
destroyed on both. Every disk and message is now the same in both histories, and a read must return different values. So the range must wait for an operator. It has lost its majority as surely as with two dead disks.

## Open: the rest

A store is still set aside at once for damage to its manifest, its key, its engine's log, or a table that may hold its own records, for a missing table, and for a table of which neither end can be read
though it opens. Its Raft log is then sound, so in principle it could go on voting. But the descriptors that say in which ranges it votes, and with whom, are in the engine. They would have to be kept twice.

Two Raft logs that are damaged at different entries could likewise be mended from each other, if each entry's index and term were kept apart from its data. Both need a new format and new rules for votes, and neither was tried.
`TestTwoStoresThatCannotOpenLeaveRangesTheirMajority` shows the manifest's case, and is expected to fail.

## What a second look settled

**Two logs that are damaged at different places cannot be mended from each other as they are.** A log is one stream for all of a store's ranges, so a place in one says nothing of a place in the other, and a lost frame may have held anything.
Take a range that has been idle since. In one history the two frames held nothing of it. In the other each held the same acknowledged entry, which the third voter missed and neither engine had synced. Only records that are kept
elsewhere could tell these apart, and those would need a write to a second place with every sync. Damage to both places would bring the same case back.

**A second copy of the manifest** would work for the test's single bit, by the trial that mending already makes. It was not built. It would have a store go on by itself on a disk that is known to lose data, and would leave the
engine's log, the key and the tables with its own records as they are. So that part is still untried, and not impossible.

## Changed tests

That test damaged a table's first block. Its steps are unchanged in the new test of three nodes, and it now damages the manifest.

## A second reader

No test had shown what the other readers make of a table that cannot be opened, and whose versions and deletions hide older ones. `TestBadPageThatOpeningOutlivesFailsAReadOrLeavesItRight` now does: each fails or is right.
A bad page in a table's index can still keep a store from opening, since neither end can then be read, and the README now says so. The changed test has its old steps and demands in both its forms.
