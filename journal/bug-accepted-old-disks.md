# Writes that an operator gave up left half a transaction, and its repeat applied twice

**How it showed.** A review asked where else the record of a request ID can be lost, now that [a recovery's losses are covered](bug-undated-id-applied-again.md). Two of three nodes were put back on old disks, and
`seam init --force` gave up what those had lost. The third node had a payment in one range, and lacked the record of its ID in another. The repeat paid again, and was told of success, though its ID had a date (P25, P34).

**The cause.** The ranges simply went on from the best log that was left. Unlike `seam range recover`, the command began no era and left no gap, so no range knew that it had lost anything.

**The fix.** The word is now a recovery that rebuilds nothing, a **forfeit** (`admin/forfeit.go`). The command begins a lineage with every store, whose ID holds the present time, and a node takes the word only in that lineage.
Each leader passes the forfeit to its range in its next entry. That leaves one gap, of every key and with no beginning, and ends the range's history. The rules for votes, repeats and traces then apply as they are.

| an operator's word | what it leaves |
| --- | --- |
| `init --force` on an old disk that a range waits for, or on backups that refuse | A forfeit. |
| `init --force` on a sole voter that knows other stores | A forfeit. |
| `init --force` on a cluster's only store | Nothing. One disk has each request whole or not at all, so a repeat applies once. A lineage would keep a copy that was vouched for by mistake from yielding to its cluster. |
| `node remove --force` beside a disk that is known to be old | It is refused. If the disk is restored later, the range waits for the word. |
| `node remove --force` beside a rebooted disk | Nothing, as [no loss can be seen](undecidable-disks.md#x5-a-forced-removal-beside-a-rebooted-disk). If proof comes, the cluster refuses requests until the word. A forfeit here would leave every repeat unknown after a mere reboot, against P25 and P48. |

| other options | why not |
| --- | --- |
| Rebuild the ranges, as `range recover` does | Backups that refuse still have their majorities, and would run beside their successors. Every range would fall to one replica. |
| A gap only in the ranges that waited, from where their logs end | Backups that served before the proof came have lost a stretch in the midst of their history, and nothing shows in which ranges. |
| Spread the era by gossip, and let nodes be away | A later leader might not have heard of it, and two words on either side of a partition would begin the same era twice. |
| Take the command away | A cluster whose folders were all put back on purpose would never serve. |

**The tests** are in `internal/node/forfeit_test.go`. `TestRepeatPaysNothingTwiceAfterOldDisksAreAccepted` was the expected failure. It now also repeats an undated ID, reads at the time of a lost write, and makes new payments.
`internal/kv/store/forfeit_test.go` has the range's part. The mutants are `word-needs-a-forfeit`, `forfeit-leaves-a-gap` and `read-before-a-forfeit`.

**What it cost.**

- The word needs every node that is not gone, restarts every store, and uses one of a cluster's 256 recoveries. A dead node must be declared gone first, by `seam range recover` if it is beside an old disk.
- Transactions from before can be unknown for good in every range, even one that lost nothing, and the history before the word is gone.
- A backup from before the word is fenced, and a client whose nodes have all rebooted must be restarted.
- `InitRequest`, `InitResponse` and `Writes` have a new field each, and the top bit of a recovery's ID marks a forfeit.

Two old disks that nothing shows to be old lose writes in the same way, and [that cannot be helped](undecidable-disks.md).

## Changed tests

Three tests gave the word while a node was away or kept the others out, which is now refused. Each requires the same answers as before, and takes the runbook's new way to them.

- `TestForcedRemovalBesideADiskThatIsKnownToBeOldLosesNoWrite` now also requires that refusal, and then recovers from both nodes. `TestRecoveryOfADeadNodeBesideAnOldDiskLeadsToTheWord` is the way that keeps the old disk.
- `TestBackupsStopServingOnceTheyAreShownToBeOld`, where the backups know the witness, and `TestRestoresInTurnDoNotStopACluster` declare the witness gone before the word.
