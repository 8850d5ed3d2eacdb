# A replica keeps its keys until another has them

## The problem

A replica that has missed a split holds keys of the right half. The left half's snapshot clears them, though they may be the last copy, or the last that is no copy of a wrong leader.
It asked the right half's voters first. If none answered within 1 to 10 s, it saved the keys in a file, a *remnant*, and went on.

Only recovery in place read that file, and that is gone. Nothing compared it, so a wrong value could outlive the only right one: [`copied-before-a-check`](../bugs/bug-copied-before-a-check.md).

## The options

| | for | against |
| --- | --- | --- |
| Teach salvage and the comparison to read remnants | the left half never waits | a second form of a replica, with its own format, checksums, expiry and objections |
| Install the snapshot, and leave the other keys in the engine with no replica | no file, and no wait | data with no owner, which R7 forbids, and which every split, merge and snapshot would have to allow for |
| **Wait** | removes about 250 lines; a salvage reads only replicas | the left half is a replica short while no voter of the right half answers |

Only the last was built. The wait needs both other voters of the right half to be away, which has then lost its majority. If the left half has lost a voter too, it now stops with it, until either is back.

## Why the waits do not deadlock

A replica waits only for one with a higher generation of the same keys, so there is no cycle. The answer needs no leader, no quorum and no snapshot slot, and a replica that is itself waiting gives it.
The remnant had hidden three cases in which the answer never came:

- **A disputed voter did not answer.** The neighbor would have waited for the operator, and the operator's word may need the waiting store's vote. It answers now. `TestWrongLeaderIsFoundOutByAReplicaThatMissedASplit` failed until it did.
- **An objection during a dispute was ignored.** It now adds a party. A voter that an operator has ruled out counts as heard, since the repair may need its vote.
- **A damaged store did not answer**, and itself waits until its ranges can do without it. It now answers, but names no sources, so the asker goes on to compare its keys. That fails just if they are the damaged ones.

A snapshot used to wait a fixed time for the answers. It now waits for as long as they keep coming, up to 10 s, and a second more.

The known-bug test, `TestWrongLeaderIsFoundOutByAReplicaThatNobodyAnswered`, failed every time before, and is now an ordinary one. `TestReplicasThatWaitForEachOtherAreBothAnswered` has two stores that each need the other's word.

## Wrong guesses

Several scripts and tests drop all of the right half's messages to one node, and had passed only because a remnant was saved unnoticed. Addressing the answer to the asker's range broke others.
It is a store's word about a span, which may lie in several ranges, so it now names no range, and all but one of them run unchanged.

Three mutants of the voter's word then survived, since the comparison now waits too and hid them. They name other tests, in which the comparison has ended or plays no part.

## Changed fault tests

| test | what became of it |
| --- | --- |
| the six `…StandInForARemnant` in `scenario`, and two in `store` | They are `…StandInForTheLastCopy`, with the same faults. They require the replica and its value to be still there, where they required a remnant. |
| `TestTwoRestoredVotersDoNotStandInForTheLastCopy` | The two restored disks are also kept from electing a leader. C used to have moved on by then. It now has the same old descriptor, and three such voters are the limit of two restored disks, since the scripts run no membership that could find them out. That edit hid [a bug](../bugs/bug-removed-voter-elected-an-old-log.md), and was taken back. |
| `last_copy_of_a_right_half` | C must keep the key, and a voter's return must end the wait. |
| `schedule1_split_applied_on_one_store` | It lets the right half's control messages through, or C would never take the snapshot that the script is about. The transcript is the same. |
| `TestReadsDuringSubsumptionAtEveryInterleaving` | The install has more steps, so the test held more scans than a store keeps pinned. It lets the oldest go after 16 steps. Each must still be answered. |
| `TestReplicaThatNobodyAnswersKeepsItsKeysAndMakesWay` | It is `…KeepsItsKeysUntilOneDoes`. |
| `expectNoWrongRead` | The routed read may end in a redirect from the node with no data. It must still give no answer, and a member must refuse it as unavailable. |
| `recover_with_transactions` | The two scripts on the third commit are `txn_answer_awaits_resolve`. |
| the rest of it, `recover_from_a_survivor`, the end of `txn_reshaping`, `scenario/{recovery,traces}_test.go`, `store/{rebuild,forfeit}_test.go`, `inquiry/recover_test.go`, four tests of what a remnant holds, two of kept data after a recovery | Deleted with the code that they tested. A lost majority is played against salvage. |
