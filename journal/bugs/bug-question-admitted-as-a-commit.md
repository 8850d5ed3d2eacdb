# A committed transaction ended unknown because its home refused a question

**How it showed.** A tester who attacked [the fix for votes](bug-votes-outlived-a-restore.md), on real processes, rebooted the nodes in turn. An idle client then deleted spans in two ranges, which took the home to its limit of span deletes.
The transaction committed, and 7 calls of 12 ended as unknown on a healthy cluster. The error was true, but the build before that fix had answered.

**The cause.** When a Resolve is told `REBOOTED`, the coordinator asks the home again. It asked with a copy of the whole Commit, which the leader admitted by its legs before it became an Inquire.
So the limit on span deletes, a full disk or another's hold on a key of the home kept it out.

**The fix.** The question has none of the home's legs.

**The test** is `TestQuestionAfterAPowerCutIsNotAdmittedAsACommit`, in which another attempt holds the home's key. In the tester's case, all of six calls were then answered.

**What it cost.** Nothing more. The question is still turned away, and sent again, while the home has too many writes or holds for any new transaction.

**The attack.** A tester who did not write the fix saw 374 such questions answered in one run on real processes, and found nothing.
