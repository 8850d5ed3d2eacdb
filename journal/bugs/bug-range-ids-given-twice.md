# Range IDs were given out again after old disks, and later splits erased keys

**How it showed.** A tester of the operator's tools found it, on real processes. One voter of the first range was down while other ranges split. Its other two voters were put back on backups, and `seam init --force` let it go on.
`seam check --strict` passed. With no further fault, later splits then erased 2 to 6 of 36 keys that were acknowledged after the word, in four runs of four (P2, P5, P49).

**The cause.** The counter of range IDs is in the first range's log, and went back with it. Ranges that had kept their majority kept the IDs that were given out since. A split whose right half had such an ID
found a replica or a tombstone for it, concluded that its own had been removed already, and cleared the keys. `seam range recover` makes the counter leap, and a forfeit did not.

**The fix** has two parts. Neither changes what is stored, sent or applied.

- The leader grants by the counter only while the first range has every member that it ever had, and none is recorded or heard in a later incarnation than its store's first (`raftgroup.Group.NeverWentBack`).
  Otherwise it shifts the count by a random number of its own boot, between 2⁴⁹ and 2⁵³. A log goes back only by an old disk's vote or by a rebuild, so this needs no word, lineage or proof that a disk is old.
  It covers backups that serve before they refuse, a forced removal beside an unseen restore, and any number of returns to the same copy.
- A replica halts before a split if its store has a replica of that ID with another first key, or a tombstone whose proof cannot be about the right half. Its keys stay.
  A store that has never had the other range sees nothing, nor does one whose tombstone has no proof, or one that fits both ranges. So this is only a second line.

| other options | why not |
| --- | --- |
| Derive IDs from the lineage's era | Backups that serve before the proof comes, and a removal beside an unseen restore, begin no era. |
| Make the counter leap when a new incarnation is recorded | Replicas compare their states, so two builds would disagree during an upgrade. |
| Random IDs from the start | A young cluster's output, and every script, would be harder to read for nothing. |

**The tests** are the script `bug_range_id_given_twice`, whose second case moves the old disk off the first range before the next grant, and `TestSplitWithAnotherRangesIDClearsNothing`.
The mutants are `ids-after-an-old-disk`, `recover-new-ids` and `taken-id`. The second used to take out a rebuild's leap, which now matters only while an earlier build leads the first range.

**What it cost.** Once a voter of the first range has rebooted or been replaced, new ranges have IDs of up to 16 digits. They are unique by chance, as those of stores and rebuilt ranges are:
with 1,000 boots that grant and a million IDs granted, two coincide in about one cluster in ten million. IDs that an earlier build has given out twice stay so.

## What else goes back with an old log

| | |
| --- | --- |
| IDs of stores, incarnations, boots and transactions' attempts | They are random. |
| Settings, revoked certificates, tenures and the marks of stores | They are in flags, files and gossip, and in no range. |
| Leases of etcd | There are none. |
| Timestamps, revisions, request IDs and transactions | [The forfeit's gap](bug-accepted-old-disks.md) covers them. |
| Folders and copies that a node has kept | They were deleted on the word of ranges that had gone back, which is [now fixed](bug-kept-copy-after-a-forfeit.md). |
| A range's generation, bounds and replica IDs | They go back, while other stores may remember the later ones. [Such a range is now rebuilt](bug-word-revived-a-split-range.md). |

**The attack.** A tester who did not write the fix found nothing by reading, or in three runs with 22 restores under load.
