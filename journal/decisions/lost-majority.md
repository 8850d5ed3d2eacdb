# A lost majority waits, or is salvaged

**The problem.** Three commands let a range go on without a safe quorum: `seam range recover`, `seam init --force` on old disks, and `seam node remove --force` beside a rebooted disk.
Each left a cluster that had the old ID and lacked some of its writes. Lineages, forfeits, gaps and traces were all built to live with that. They caused 34 of the 236 indexed bugs, and each fix found more.
Two wrong answers had no fix: [a repeat that paid twice](../bugs/bug-removal-beside-a-restore.md), and [originals that served beside a restore](../bugs/bug-newer-disks-beside-a-restore.md).

**The rule.** No command lets a range go on without a safe quorum. It waits for its disks, or [a salvage](../../docs/salvage.md) moves what survives to another cluster.

| voters | recorded | otherwise | what can still lose a write unseen |
| --- | --- | --- | --- |
| 2 | both | both | two restored disks |
| 3 | any two | all three | two restored disks |
| 5 | any three | all five, or four if the fifth is gone | three restored disks, or two beside a gone one |

Ranges have three voters. The count is right for five all the same: it used to accept any four, of which two might be restored.

## Options

| for a dead A beside a rebooted B | outcome |
| --- | --- |
| The operator excuses A, as before | A payment of 10 and its repeat leave 20. |
| The same, with a gap or with traces | [Both were built](../bugs/bug-removal-beside-a-restore.md). One refused requests after a mere reboot, and the other still paid twice on a busy key. |
| Only the command refuses | B can be restored just after the command. The second case of the test below plays that, and pays twice. |
| **The count refuses too** | Chosen. A power cut that kills one machine now costs a salvage, which loses nothing. |

| when a range drops a voter that is gone | for how long a reboot strands it |
| --- | --- |
| When its successor has caught up, as before | for the whole refill, and for good with no spare |
| Also at once, if there is no spare | for the whole refill |
| **Always at once** | for two commits. It costs two more entries in each range, and no availability, since both others were needed anyway. |

A voter that is merely dead, or whose address has a new store, is not dropped early. Its disk may return, and then makes a majority with either of the others.

## What stayed

- **Trusts** detect backups that passed for sound. Only their forgiveness went.
- **Write-offs** keep two forced removals from costing a majority together. A gone store sets its data aside, so that still matters.
- **Old lineages** are frozen in `membership/leftout.go`. Without them a node that a forfeit left out would be admitted, since no mark says that it is gone.

## The evidence

- `TestRepeatPaysNothingTwiceAfterAForcedRemovalBesideAnUnseenRestore` fails at 9dd52c34 in both its cases, with a balance of 20.
- `TestNoQuorumMissesAWriteWhileAMajorityOfDisksSurvives` tries every set of holders, forgetful, gone and heard voters, from two voters to five.
- In [the model](recovery-model.md), "one restored and one gone" was a limit, and now holds. So do shrinking to two, and two of five restored. It breaks without either new guard, "rest are wide" and "wide is all".
  Two guards no longer break it when they are taken out: "survey afresh" and "learn from descriptors". They stay, and tests of the store hold them.
  "Survey sees committed" was guessed to be a third, but a sole voter needs it.
- In 100 seeds of the simulator, 5 storms and 182 of 326 rehearsals ended stranded. Each was salvaged, and the oracle found every acknowledged write.
- On three real processes with 1,001 ranges and no spare, all had dropped a gone voter 1.0 s after the command. The other two then served after rebooting together. A refusal took 1.3 s.

## Promises that changed

All of them give up availability to keep P9.

| | was | is |
| --- | --- | --- |
| P40 | A range serves while a majority can be reached. | A majority of recorded voters. That was so before, but a command ended the wait. |
| P42 | A node with a damaged file comes back by itself. | The same. But if another machine reboots before its refill ends, that now takes a salvage. |
| P48 | After a forced removal, the ranges that waited serve again. | It is refused while they wait. Done in time, it lets them outlast reboots. |
| P49 | `seam range recover` loses only what it shows. | `seam salvage` loses only what it names. |
| P63 | A node started on either of two lost disks loses nothing. | The same, but after a reboot by way of a salvage. |

## Limits that were read again

- **The founder's image from before its cluster grew** stays, as a restored disk that no node can tell from a sound one. The only fix is to refuse growth until the founder has restarted with another node in its `--join`.
  That breaks every cluster that grows from one node by the guide (P47). And it does nothing for an image of the whole machine, which brings back the old command line. The guide to growing now gives the step.
- **Request IDs expire early if all the clocks of a majority's one machine run fast.** Nothing in the cluster can then tell that from time passing. It needs two of a range's voters on one machine.

## Harmless waits that lost their cheap exit

None was mended, since each mend that was found weakens a proof against old disks.

- **`copy-outran-the-newest-disk`** costs a salvage, which had the last write in one run of its test's story. The counter could pass over a copy's syncs until some range has recorded that copy. But a wide quorum counts the copy before the copy hears of it.
- **`witness-of-copies-kept-out`** keeps its exit, which is to stop one node for a moment.
- **Two disks that were restored in separate power cuts** cost a salvage. To forgive the first once it is recorded would miss a second from the same power cut, whose proof comes late.
  To tell the two apart, each trust would have to name the others of its quorum, in records that [are too long already](../bugs/bug-many-reboots.md).

## Changed fault tests

### Deleted with what they tested

Their text is at 9dd52c34. These are the faults that they played, for a salvage to be held to. [salvage.md](salvage.md#changed-fault-tests) names their successors.

| fault | tests |
| --- | --- |
| Two of three disks are lost. They turn up later together, and clients reach them. | `TestRecoverFromOneSurvivor`, `TestClientNeverGoesBackToNodesThatWereLeftBehind`, `TestClientThatReachesTheSurvivorReadsNothingFromLostNodes`, `TestRemovalIsNotConfirmedByAnotherLineage`, `TestRecoveryRefusesToNameARunningSurvivorAsLost`, `TestNodeIsJudgedOnlyByTheSideOnWhichItWasFound` |
| Two or three disks are lost in the midst of a split, a merge or a move. | `TestRecoveryAtBadMoments`; the replay's fault `recover` |
| Two of five die under transactions, after a third has fallen behind. Coordinators die too, or repeat every call. Clocks are an hour behind, or it happens twice. | `TestRepeatsAfterARecoveryAreAnsweredTruly`, `TestRecoveryLosesOnlyWhatItShows`, `TestTransferThatARecoveryDividedIsNotConfirmed`, `TestRecoveryRefusesTheLostPastWhateverTheClock` |
| The same under span deletes, which are repeated after new puts. | `TestRepeatedSpanDeletesSpareWhatWasPutSinceARecovery` |
| A payment survives in one range, and two old disks lack its request ID in another. | `TestRepeatPaysNothingTwiceAfterOldDisksAreAccepted` |
| A dead node beside an old disk. A copied sole voter that knows another store. | `TestRecoveryOfADeadNodeBesideAnOldDiskLeadsToTheWord`, `TestWordForASoleVoterThatKnowsAnotherStoreIsAForfeit` |
| All voters are put back to before a split, which a fourth node remembers. | `TestRangeThatSplitAfterItsBackupsIsRebuiltByTheWord` |
| Backups go on, and newer disks or later nodes then return. | `TestMajorityThatReturnsAfterABackupWasRecoveredGivesNoOldAnswer`, `TestWordIsRefusedWhileANodeThatTheBackupsNeverKnewIsLeftOut`, `TestNodesThatTheWordLeftOutRefuseOnceTheyMeetIt`, `TestDisksThatAnOperatorGaveUpGiveNoAnswer`, `TestDiskThatAnOperatorGaveUpAfterARebootGivesNoAnswer` |
| The command is run on a stray copy, which then meets the originals, their clients or a new node. Its original runs, is down, has rebooted or was removed. Either side has lost `PEERS`. | the tests of `node/fork_test.go`, `clone_test.go`, `lineage_test.go` and `sides_test.go` that recovered a copy |
| The command reaches both a stray copy and real nodes. | `TestRecoveryDoesNotJoinAStrayCopyToRealSurvivors`, `TestRecoveryFindsAStrayCopyOfAStoreWithNoReplica` |
| A disk is lost, damaged or restored while the operator reads the plan. | `TestRecoveryRebuildsOnlyWhatItShowed`, `TestRecoveryStopsIfItsPlanChangesAfterItAsks`, `TestRecoveryGivesUpNoDamagedStoreUnnamed` |
| The command is interrupted, or two run at once. | `TestInterruptedRecoveryLeavesOneLineage`, `TestRecoveryThatAnotherHasOvertakenEnds` |

These tested states that no longer arise: `TestSurvivorsOldDiskDoesNotServeAlone`, `TestRecoveryNamesTheWordThatARebootedSurvivorWaitsFor`, `TestWordsAddUpOnMachinesWithNoSyncCounter`, `TestNodeMayLeaveAfterARecovery`,
`TestRemovalsSeeEachOtherAfterARecovery`, `TestReplicaThatARecoveryPassesOverIsCopied`, and the unit tests of forfeits and of superseded nodes. `TestSecondCopyOfAReplicaLeavesTheFirst` reached the store by the deleted call.
The checker and the replay no longer excuse any unknown outcome.

### Changed

| test | was | is |
| --- | --- | --- |
| The tests of old disks in `old_disks_test.go`, `outdated_test.go` and `alone_test.go` | After the detection, the word, and a read. | The same detection. A salvage must then have the value that the read had. Four were renamed. |
| `TestCopyOfAWholeClusterStaysApart` | The copies served after the word. | They must go on refusing. |
| `TestCopyRestoreAndWipe` | A lone copy served after the word. | It must say that it is a copy. |
| `TestHistoryOfAFounderThatServedAloneReplacesNothing` | A copy served by the word. | An image serves by itself. |
| `TestRecoverFromOneSurvivor`, `TestRangeThatNoLiveNodeKnows`, `TestCommandsTellAWipedStoreFromItsSuccessor` | Status and refusals, and a recovery. | Status and refusals. The first is `TestOneSurvivorWaitsForAnotherDisk`. |
| `TestDamagedStoresOutlastTheRecoveryThatGaveUpTheirWrites`, `TestCopyOfAReplicaOutlastsAForfeit`, `TestStrayRecoveryThatPassesItsVettingCostsOnlyTime`, `TestRecoveredStoreInItsOriginalsFolderIsNotLoaded` | A recovery. | `TestDamagedStoresAreKeptWhileTheirRangesHaveNoMajority`, and `leftout_test.go`, which writes the lineage. |
| `TestOperatorDeclaresANodeGone`, `TestOperatorDecidesWhatRestartedReplicasCannot`, the scenario `undecided`, the scripts `returning_disks` and `bug_reboot_then_a_lost_store` | A forced removal ended the wait. | It is refused, or ends nothing. The node's return does. |
| `TestForcedRemovalsEndTheWaitAfterAPowerCut…`, `TestCopyFromBeforeAStoreJoinedDoesNotHaveItDeclaredGone` | The same. | It is refused, and a salvage has the last value. A removal before the power cut needs none. |
| `TestDamagedStoreIsNotWaitedFor…`, `TestRemovalIsKnownThoughAnotherNodeDies` | A survey showed that a store was known to be gone. | Each node is asked. |
| The scripts `bug_merge_known_only_by_descriptor`, `bug_promotion_forgotten` and `bug_range_id_given_twice` | They reached their states by way of a gone voter. | By a crash that keeps the sync counter, a leaving voter, and two restored disks. They catch the same mutants. |
| The script `survey` | Three surveys beside a gone voter. | `gone_voter`, and two unit tests in `raftgroup`, which catch its mutants. |
| The simulator's storms and rehearsals | A reboot beside a gone voter had to heal. | If a range stays stranded, a salvage must keep every acknowledged write (`sim/stranded.go`). Any other wait still fails. `TestRollingUpgradeDuringAStorm` then plays a further seed. |
| The storms on real processes | A lost store was declared gone just after a reboot. | Just before it, so these storms no longer strand a range. |
| The placement model | No step leaves fewer than three voters. | Unless it drops one that is gone. |
