# Two doubtful disks were each excused

**How it showed.** Two of a range's three disks were restored, or one was restored and one damaged. The third node had heard them get further, or their own machines' sync counters had, and yet the range answered with an overwritten value where it could have refused (P9, X1).

**The cause.** Each disk was judged by itself, and the count of syncs that showed a disk to be old was overwritten by that store's next report. Once that was mended, the evidence still travelled only by gossip, so a restored disk could count the third's vote before it
had heard the third's news. And only a sole voter acted on its sync counter.

**The fix.** A range counts neither of two disks that are known to be old until it has recorded one (`raftgroup/count.go`). This is decided in each range, and not at admission, so a second restore need wait only in the ranges that have not caught up.

- A store's record keeps the incarnations that were heard to get further than its disk holds, and gossip spreads them.
- A request for votes names the incarnations that the candidate's log has recorded, and each grant says how far the voter heard them get. So the evidence comes with the vote, by whatever way that comes.
  Hearing a peer's records before admitting it would not be enough: a relayed peer is never admitted, and a known one may have learned more since.
- A leader that outlasts both restores asks for no votes. It lacks only what one old copy knows of the other, so a node keeps the counts that a new process brings to its vetting.
- A store that is behind its sync counter notes that in its identity, before it overwrites the counter. Its tenure carries the note, so it outlasts a reboot.
- The wait has an end. The log and `seam status` name the old disks, and `seam init --force` on one gives up what it has lost, for that incarnation. That has since been [made a recovery](bug-accepted-old-disks.md).

A damaged store is [no longer excused](f21-damaged-store-without-its-successors.md), or released for deletion, before it is replaced.

**The tests** are in `internal/node/old_disks_test.go`, with `TestOldDiskIsKnownWhateverItsStoreHasBeenThrough`, `TestWhatOneOldDiskKnowsOfAnotherIsHeardAsItIsVetted` and `TestOperatorsWordForAnOldDiskHoldsForOneIncarnation`. The mutants are `two-forgetful`, `votes-carry-the-evidence`, `vetting-carries-the-evidence`, `rewound-disk-is-old` and `word-for-one-incarnation`.

**What it cost.** Such a range waits for an operator. So does a cluster whose folders were all put back on purpose without a reboot: it needs the word on two nodes of each range.
Votes are some 60 bytes longer. The store's identity, tenures, gossip, status and the answer to `init` have new fields.

**What is left** [cannot be decided](../decisions/undecidable-disks.md#x1-two-restored-disks): two disks that no voter and no sync counter saw get further look like a power cut.

## Changed tests

- `TestTwoDisksThatAreKnownToBeOldGiveNoAnswer` ended the wait by a forced removal of one old disk, which is [now refused](bug-forced-removal-beside-an-old-disk.md). It gives the word instead, and requires the same answers before and after.
- `TestTwoOldDisksGiveNoAnswerThoughTheNewsOfThemIsLate` cut the failure detector's lanes too, so its third node never heard the others get further, and it showed the undecidable case. It now leaves gossip open until the third has heard.
  It then cuts tunnels as well as news. It fails if the votes carry no evidence.
- These tests slept three seconds for the third node to hear. They now wait until it has, and have it lead once, which shows that it holds the write before the lost one.

## A second reader

On real processes three nodes were restored one after another with no reboot, and each caught up unaided. All three at once waited, were named by `seam status`, and went on after two words. After a reboot they needed none.
Two or three nodes whose `PEERS` was lost or an earlier one became whole after a power cut. Four and five nodes that were restored from backups of different times, and started in three orders, formed one cluster and refused to answer.
In 700 seeds of the simulator, with a check added for the purpose, no disk was ever taken for old unless it had been restored or copied.
A restored node with an obsolete replica became ready. One that was restored to before it had a replica passed `/readyz` for a fifth of a second though its range could not record it, as the runbook warns.
Two bugs were found: [sound disks could be taken for old ones](bug-unsaved-introduction.md), which is fixed, and [backups go on serving once they are shown to be old](bug-backups-keep-serving.md), which is fixed too.

- `TestTwoDisksThatAreKnownToBeOldGiveNoAnswer` is **as strict**: the same answers are required before and after the operator acts.
- `TestTwoOldDisksGiveNoAnswerThoughTheNewsOfThemIsLate` is **rightly corrected**. Its old set-up gave no node the evidence, so no change could have passed it. The counting node then got none but by a vote.
- The waits that replaced sleeps are **as strict**, and so are the tests that moved to `descent_test.go`, which make more reboots than they did.

`TestTwoOldDisksGiveNoAnswerThoughTheNewsOfThemIsLate` later came to pass with the mutant `votes-carry-the-evidence`, because the counting node now overhears the same counts in a greeting. With both ways shut, it fails.
The votes are still needed, for a voter may hear the proof after it was greeted. So the mutant is now caught by `TestCandidateWeighsWhatItsVotersHaveHeardOfOldDisks`, which has no other way.
