# Two stores that cannot open take the majority from their ranges

This bug is open.

What is left (`two-stores-cannot-open`; F39, X14) costs availability: the ranges wait for a salvage. [The loss of their last writes](#fixed-the-salvage-lost-what-they-held) is fixed.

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

## Fixed: the manifest, the key, indexes and the store's own records

Each of these was kept once, so one bad page of any ended the store. None of the remedies can take a store back in time.

**A table has a page of parity** in its seal, so that the XOR of all its file's pages is zero. If opening meets a bad page that it cannot do without, that page is rebuilt from the others, the file is written anew, and opening begins again.
The result counts only if every page then passes the seal, which is salted for that one file. So it is what was written. This covers an index, the footer, the seal itself, and the store's own records, which opening now reads
for this purpose. A second copy of those records was not built: it would double each write of them, could share a file and its index with the first, and could be older than it. Nor is a bad index simply passed over, since
opening needs the index of every table that may hold such records. Pages of data are still not rebuilt, as other replicas have them.

**A manifest has a copy.** A record is written to the copy once the manifest has been synced, and Pebble goes on only when both have it. The copy is read only if it has all of the manifest's sound records and more.
No crash can leave it so, and it is then never older than the manifest. The receipts still judge whatever is read.

**The key** is in its file twice, a page apart. **Pebble's file of options** is no longer read, since the manifest names the comparer too.

A store that needed the parity or the copy drains and is replaced when it can be spared, as for any bad page. A lone node then stops after 3 s, as it does for any, but is whole at its next start.

`TestEngineOpensWithAnyOneBadPageOutsideItsLog` and `TestTwoStoresThatCannotOpenLeaveRangesTheirMajority`, which was the expected failure, fail without this. `TestCopyOfAManifestIsUsedOnlyIfItIsAhead`,
`TestManifestAndCopyThatBothEndEarlyHideNoLoss` and `TestOneBadPageOfATableIsMendedAndTwoAreNot` hold the other side. [The test of power cuts](bug-torn-log-was-needed-twice.md) shows that no crash is taken for damage to a manifest.

**The cost.** The formats of tables and of the key change, and there is a new file. Each table takes 4 KiB more, and an XOR as it is written. Each change of the manifest takes a second sync, after the first. A start reads the
store's own records twice. Damage to the parity, the copy or one half of the key goes unnoticed, and harms nothing.

**Changed tests.** The old expected failure now also flips a bit in every table. Two tests that aim at Pebble's footer count back a page further, past the parity. `TestUnreadableSectorsThatAreNeededAreNotWrittenOver` needs a second
file that opening reads, and now takes the key where it took the options.

## Fixed: the salvage lost what they held

The independent test of damaged disks found that both stores were set aside at once, and that the salvage then took the third replica, however far behind. Nearly every byte of the two was sound.

Such a store now waits at [the gate](../decisions/giving-up-a-store.md#a-store-that-cannot-open), and a salvage reads its *remains*:

- **The log** gives every sound frame. The frames on either side of a bad one are replayed apart, since it may have replaced entries. So two logs that are damaged at different entries make up for each other.
- **The engine** is opened only to read, with each of its logs cut before the first bad record, and each lost table as one hole. If the receipts show a gap, the packs are left out, which leaves the state of the last flush.
- If the engine's own records cannot be read, only the log is given. Its tables could still be dumped, but with no span deletes or locks, and mixed with the keys of replicas that it had given up.

Remains have no vote, and are never a sound source. A file `ENDED` takes the place of the record that ends a store.

**A second bug came to light.** A store that stays in place is opened again at each start. But the engine stored the short log's count before the two were compared, so a log that had lost its end was refused only once.
The runbook's step of renaming `store.aside` back could so have started a voter that had forgotten its entries. The comparison now comes before the engine writes, and no new log or manifest is made beside the other half.

**The cost.** The node serves no client until its store is replaced, which is half a second later at best, and not while any range has no majority.

**The tests** are `TestTwoStoresThatCannotOpenAreKeptAndSalvagedWhole`, `TestStoresWhoseLogsArePutBackGoOn`, `TestStoresThatCannotOpenLendTheirLogsAndHaveNoVote`, `TestRemainsHaveAnEarlierStateOrNone`,
`TestLostTableCostsRemainsOnlyItsKeys`, and `TestHalvesOfAStoreVouchForEachOther`, which now opens each store three times.

## Fixed: a bad page of either log, and a lost key or marker

It had been held that a log's parity must be written with every sync. That was wrong. Synced bytes never change, so parity that is late is still right for the part that it covers.

**Each file of the Raft log and of the engine's log has a record** in `store/parity`, with the XOR of its synced pages and the checksum of each. The node saves those that have grown every 5 s and as it stops, with no sync.
If just one covered page is wrong, opening rebuilds it. That gives back the very bytes, so the store's votes and entries need no further argument, and the usual proofs still judge the whole. The store then drains, as for any bad page.

The Raft log may write over a tail that it took for torn, which would make a record false. So opening durably removes any record that covers more than was recovered, and no record may change a sound frame, in case an earlier release ran meanwhile.

**The key and Pebble's markers are worked out from the manifest.** Its second word is always the comparer's name, which gives away its mask. They are written anew only once the engine has proved whole with them.

| other option | why not |
| --- | --- |
| Correct one bit by a frame's checksum | It does nothing for a lost sector. And noise in a frame of 1 MiB would pass for one flipped bit once in 500 times. |
| Restate every range's vote and last index now and then, and skip a bad frame before that | It must prove that nothing lost is needed, where parity loses nothing. |

**The cost.** Each logged byte takes an XOR and a second checksum, after the Raft log's callbacks. That was not measured. A file of 16 MiB has a record of 20 KiB, and a start reads the engine's logs twice as often.

**The tests** are `TestTwoStoresWithBadLogsLeaveRangesTheirMajority`, which was the expected failure, `TestTwoStoresWithBadEngineLogsLeaveRangesTheirMajority` and `TestTwoStoresWithoutKeysOrMarkersLeaveRangesTheirMajority`.
`TestParityOfFramesThatWereGivenUpIsNeverUsed`, `TestParityOverrulesNoSoundFrame`, `TestKeyAndMarkersThatAreLostAreWorkedOut` and those of package `logparity` hold the other side.

**Changed tests.** Four cases needed a store that cannot open, and now do more harm to get one. `TestStaleOrSwappedLogIsNeverServedFrom` and the flipped bits of `TestTwoStoresThatCannotOpenAreKeptAndSalvagedWhole` lose the parity too,
and the latter's "a key and a marker" loses the log. Their demands are the same.

## Open: bytes that are gone

A store still cannot open after it loses a whole log, table or folder, two pages of one file, an unreadable sector of its key, or a page that it wrote in the last seconds before a crash. [The mark](bug-bad-last-page.md) now covers that last case for the Raft log's newest file.
`TestTwoStoresWithoutEnginesLeaveRangesTheirMajority` is expected to fail.

- **If both have lost a part of their Raft logs,** no fix is possible, as shown above and below.
- **If their Raft logs are whole, and the third replica is behind where those begin,** none is possible either. The entries between were only in the two engines, so two histories that differ in them leave the same disks.
- **If their logs are whole and the third replica can catch up from them,** every write survives, and a salvage keeps them all. To go on in place, the two would have to vote. This is not shown to be impossible, and was not built.
  A store's incarnations and tombstones are in its engine. Without them its log cannot be told from an old copy's, and [a quorum](../../internal/cluster/quorum/quorum.go) allows for one such voter, not two. A sync counter could
  vouch for a log until its machine reboots, but that needs a new kind of voter, which has no data and does not know its range's members.

## What a second look settled

**Two logs that are damaged at different places cannot be mended from each other as they are.** A log is one stream for all of a store's ranges, so a place in one says nothing of a place in the other, and a lost frame may have held anything.
Take a range that has been idle since. In one history the two frames held nothing of it. In the other each held the same acknowledged entry, which the third voter missed and neither engine had synced. Only records that are kept
elsewhere could tell these apart, and those would need a write to a second place with every sync. Damage to both places would bring the same case back.

## Changed tests

The first expected failure damaged a table's first block. Its steps are unchanged in the test of three nodes for that.

## A second reader

No test had shown what the other readers make of a table that cannot be opened, and whose versions and deletions hide older ones. `TestBadPageThatOpeningOutlivesFailsAReadOrLeavesItRight` now does: each fails or is right.
The changed test has its old steps and demands in both its forms.

## A second reader of the copy and the parity

No wrong answer and no step back in time was found. A throwaway test dealt 4,800 disks up to four harms each, often all to the manifests or all to the tables: flips, cuts, zeros, lost files, files and manifests from an earlier step,
and sectors swapped or taken from another file. Each disk was opened twice. It was refused as damaged, or had exactly its last state, in which a read could only fail. No failed sync of a manifest or of its copy is taken for damage,
which `TestAnySyncOfTheFolderOrAManifestMayFail` now demands.

**The changed tests are as strict as they were.** The two that aim at Pebble's footer hit the same byte. The key serves as well as the options did for a file that is needed, and its mutant is still caught. The old expected failure only gained damage.

**Others had become weaker without being changed,** and are mended.

- `TestDamageNeverLeavesAHole` and `TestDamageNeverPassesForATornTail` no longer tested the receipts against a bad manifest, since the copy made up for it. They now lose the copy too.
- `TestAnySyncOfTheFolderOrAManifestMayFail` counted copies as manifests, so it no longer showed that one was replaced.
- Random harm to a table, in the simulator and in the fault `damage`, fell on the parity whenever it aimed at the end, where the index had been. It is now moved to the bytes before the parity. With that, 200 seeds with a bad disk passed.

[A second reader](../reviews/changed-fault-tests.md#the-showings-that-no-fix-is-possible) found that less is impossible than this says. That part is open, and no fix for it has been built.
