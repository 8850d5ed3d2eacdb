# A backup that was put back under a running client confirmed half transfers

**How it showed.** A tester of the operator's tools, on real processes, killed a cluster under 400 callers whose deadlines outlasted the outage, and put a backup back. `Commit` then returned nil for
transfers that had their debit and not their credit (P29, P30). With one node and `seam init --force` there were 125 to 286, in three runs of three. With three nodes and a reboot there were 98 to 135, in three of four.

**The cause.** The other legs had voted, and the backup lacked their holds. The client sent its Commit with those votes, the home committed, and the Resolve found no hold and was content.
[An era](bug-vote-that-a-recovery-lost.md) refuses such votes, but neither restore begins one. A lone node's word [must not](bug-accepted-old-disks.md), and the other looks like a power cut.

Reading found two more of the kind. If the backup had the hold and not the Commit, a Resolve that had waited applied that half alone. If it had neither, the Resolve, or the Await of a repeat, confirmed a transfer of which nothing was left.

**The fix.** A store need not know whether it was restored, since every restore begins an incarnation, whose ID is random. A coordinator that had heard of that ID before it asked for a vote has a vote from after the restore.
So each step that passes on votes or a decision names the incarnation that was known beforehand, and a store in any other does not act on it. No clock is involved.
[transactions.md](../decisions/design-details.md#when-something-fails) says what each step does then.

A Commit cannot simply be refused, since an earlier copy may have applied, and only nodes may send an Inquire. So the leader logs an Inquire in its place, which answers a replay as the Commit would if the home may have forgotten.

| other options | why not |
| --- | --- |
| A forfeit for the lone node | It does nothing for the restore that nobody sees. |
| The home refuses attempts that were born before its last reboot | That compares the clocks of two histories, and a restored machine's may be behind. |
| A reboot raises the generation | The lost history may have raised it further. |
| Votes carry their range's incarnations | The home cannot tell whether those of other stores are current. |
| The coordinator does not confirm a hold that is gone | The home's half would have been applied all the same. |

**The tests** are in `internal/kv/store/restore_test.go`, where a coordinator outlives three stores, and `TestCommitNamesTheIncarnationThatWasHeardBeforeItsVotes` has the Go client's part. The mutants are `vote-outlives-a-restore` and the five after it.
The tester's two scripts then passed three runs of three each, and their three controls passed too.

**What it cost.**

- After a reboot, an attempt that is under way at that store begins again, or asks its home once more. So does a client's first, if it has not heard of the reboot. Without a sync counter every restart counts.
- If a Resolve meets a reboot that the client had not heard of when the attempt began, the answer needs the home's majority again. It is unknown if the leaders finished the transaction more than `history.keep` before.
- `Request` and `Response` have a new field each, which older builds ignore, and there is a status `REBOOTED`. Nothing that is stored or applied has changed. An older client, or an older leader, is not protected.

A tester then found that [a Close outlived a restore too](bug-close-outlived-a-restore.md), and that [the home could refuse the question](bug-question-admitted-as-a-commit.md).

**What it does not cover.** The proof is that the store which takes the step was not restored. If only other stores were, and those were a range's majority, that range loses a vote as it loses any acknowledged write.
The home is then just as it would be after their power cut, which is [X1](../decisions/undecidable-disks.md#x1-two-restored-disks). An answer that is complete before the outage is of a write that the backup lacks, like any other.
