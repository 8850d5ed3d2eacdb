# Waiting Prepares kept their own caller's Commits out

**How it showed.** A second reader of [the bound on work on holds](bug-burst-of-prepares.md) had 600 honest coordinators in the simulator each put 120 keys in two ranges, with 75 of them wanting the same keys.
Without that bound all committed in 3.7 s. With it 194 committed in their 10 s, and the rest ran out of time. No answer was wrong.

**The cause.** The Prepares that waited in each range filled the bound, and it refused Commits too. But they waited for holds that only a Commit in the other range could end.
Without certificates all callers count as one, so this needed no single large client.

**The fix.** A Commit is refused only at twice the bound, and nothing else is admitted to that second half (`replica/holdwork.go`). All 600 now commit in 4.2 s.

**The test** is `TestWaitingPreparesLeaveRoomForTheirCallersCommits`. It also demands that a flood of Commits is still bounded.

**The cost.** A hostile caller's Commits may have twice as much work ahead of them. Nothing stored or sent has changed.

**What is left.** While a certificate's Prepares fill the bound, its puts to other keys of that range are refused as overload too.

**A second reader** found nothing, by reading. A Commit is counted once however often it is handled, the steps that end a transaction are never counted, and a refused Commit has not been proposed, so its attempt may abort.
Commits that themselves wait for holds can fill the second half. Those holds end with their patience, and a Commit waits for a second at most, so that does not last.
