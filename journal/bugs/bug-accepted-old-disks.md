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
| `init --force` on a cluster's only store | Nothing. One disk has each request whole or not at all, so a repeat applies once. A lineage would keep a copy that was vouched for by mistake from yielding to its cluster. The votes that a running client holds are [refused in another way](bug-votes-outlived-a-restore.md). |
| `node remove --force` beside a disk that is known to be old | It is refused. If the disk is restored later, the range waits for the word. |
| `node remove --force` beside a rebooted disk | Nothing, as [no loss can be seen](../decisions/undecidable-disks.md#x5-a-forced-removal-beside-a-rebooted-disk). If proof comes, the cluster refuses requests until the word. A forfeit here would leave every repeat unknown after a mere reboot, against P34. Without one a repeat can pay twice, which is [a known issue](bug-removal-beside-a-restore.md). |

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

Two old disks that nothing shows to be old lose writes in the same way, and [that cannot be helped](../decisions/undecidable-disks.md).

## Changed tests

Three tests gave the word while a node was away or kept the others out, which is now refused. Each requires the same answers as before, and takes the runbook's new way to them.

- `TestForcedRemovalBesideADiskThatIsKnownToBeOldLosesNoWrite` now also requires that refusal, and then recovers from both nodes. `TestRecoveryOfADeadNodeBesideAnOldDiskLeadsToTheWord` is the way that keeps the old disk.
- `TestBackupsStopServingOnceTheyAreShownToBeOld`, where the backups know the witness, and `TestRestoresInTurnDoNotStopACluster` declare the witness gone before the word.

## A second reader

The fix stays. The tests of `cmd/seam` and `internal/node` pass, and so do the 26 original reproducers of F18 to F32. No storm or simulation gives this word, so the runbook was followed on real processes, once or twice for each case.

| case | what happened |
| --- | --- |
| Two disks put back | One word ended the wait. The repeat of an earlier transfer got an unknown outcome, and paid nothing. |
| All three put back | Two words ended it. A transfer that was wholly lost applied once. |
| The command killed nine times, a node killed twice meanwhile, and then two commands at once | One of the two was taken, and the balances were right. A word given on a stale `seam status` begins a lineage for nothing, and says that it was not taken. |
| A third node dead for good, beside one old disk or two | No dead end. The word and the forced removal are refused, and each names `seam range recover`, after which the word is taken. |
| Backups that refuse, with two of four nodes dead | The recovery took a minute and said that it was not finished, without naming the word. The word then worked. The runbook now says so. |
| The word given to copies of all three, while the originals ran | No original was fenced, and each side kept its own data. An original that then rebooted with the copies in its `--join` list sometimes exited as a copy, with its data intact. It did that before the fix too. |
| The word given to two copies beside the real third node, while their originals were paused | It was refused at first, as the third still knew an original, and then taken. The two originals were fenced when they woke, with their data intact, as after any recovery. |
| Two disks put back under 1,500 transfers a second | No hold was left, the replicas agreed, and new transfers passed their audit. The earlier balances were not audited, since they may be half applied. |
| The command killed, and a node then started on its newest disk | The disk was fenced. The guides had said that an interrupted command gives up nothing, and are corrected. |

Each word uses one of 256 recoveries, and a whole cluster that is put back needs a word for many of its nodes. So one of several hundred nodes may run out. That was not tried.

**The changed tests** are as strict as they were about answers. Each has lost a path that the design now refuses, which is the fix's cost in availability.

- The test of a forced removal keeps its refusal and both its reads, and gains a second refusal. It no longer keeps the old disk, but the new test of a recovery does.
- The two tests of backups keep every assertion, and declare the witness gone only after the refusals are checked. `TestRestoresInTurnDoNotStopACluster` no longer has a witness running after the word. `TestCopyOfAWholeClusterStaysApart` still has nodes that do.

**The two words that leave no forfeit.** For a cluster's only store that is no bug: a copy of one moment has each transaction whole or not at all, so its repeat leaves it applied once. Reads of the past lack the lost writes, as the runbook warns.
For a forced removal it is [a bug, which was reproduced](bug-removal-beside-a-restore.md).

## A later reader

The forfeit was read against splits, merges, seals, snapshots and rebuilds. Two bugs were found and fixed: a rebuild [passed over it](bug-refused-write-in-a-tail.md), and with no sync counter
[each word undid the one before](bug-second-word-undid-the-first.md). Its new and changed tests of nodes passed seven times each, three of them with the race detector. The three changed tests require the same answers as before.
