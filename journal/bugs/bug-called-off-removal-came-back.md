# A forced removal that was called off came back

**Who found it.** It was [known from reading](bug-suspended-forced-removal.md), and the independent test of salvage showed it on real processes.

**How it showed.** `seam node remove --force A` was killed when only X had the mark. X went down, A returned, and `--cancel` said that A stays. B died and was removed by force. When X returned, A heard that it was gone, and set aside a store that its range needed.

**The cause.** The mark was final, and `--cancel` ended only the write-off that protected it, on the operator's word that no node had the mark. And a gone store did not wait for its ranges.

**The fix.** A write-off counts how often it has been called off, and a mark carries that count. A mark whose count is lower is void, at any node and in any order of news, with no clock involved.
`--cancel` asks every node. It is refused if one has the mark, or if most voters of some range are silent, and otherwise all of them record it. A node that has recorded it refuses the rest of the old command.
A gone store also [stays while it is needed](../decisions/giving-up-a-store.md), so removals that still meet, as when `PEERS` is lost, cost a salvage and no write.

**Why a mark may be taken back.** Apart from moving replicas, a mark lets a wide quorum or a survey do without the store. Both need a survey, in which every store that is not gone must have the same roster.
A call-off is recorded at a store that lacks the mark and then never takes it, so no such survey has passed, or will.

| other options | why not |
| --- | --- |
| Refuse `--cancel` while any node is silent | A lost X would block it for good, and with it the removal of B. When X did return, A would still be shut out just as its range needed it. |
| Finish the removal when A returns | That gives up a sound store for an interrupted command, at a moment that nobody chose. |

**The tests.** `TestForcedRemovalThatWasCalledOffStaysOffWhenItsRecorderReturns`, `TestCallOffVoidsOnlyTheMarksBeforeItInAnyOrder`, `TestGoneStoreStaysUntilItsRangesCanSpareIt` and `TestSalvageReadsAGoneStoreThatWasNeeded`.

**The cost.** `Mark`, `WriteOff` and `InspectResponse` each have a new field. A node of an earlier build ignores them and keeps the mark until it is upgraded.
