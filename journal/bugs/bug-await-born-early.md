# A repeat could be answered before its writes were resolved

**How it showed.** By reading, and then in a test: an Await that was born a second ahead of its range's clock was answered at once, though the hold that it should wait for was still there.

**The cause.** A leader answers a step that is born too early with the status `BAD_BIRTH`, which is no error. A coordinator looks at that after a Prepare or a Commit. After an Await it took it for success, and skipped
any ranges that had split off too. An attempt's birth comes from the caller's clock or from one range, so another range may find it early. The repeat was then acknowledged
while its write still [rested on the home's majority](f19-recovery-and-transactions.md) (R30).

**The fix.** An Await stores nothing, so its birth is not looked at.

**The test** is `TestAwaitIsNotAnsweredWhileTheHoldIsThere` in `store`, and the mutant is `await-born-early`.

**The cost.** None.

**A second reader** found nothing against the fix, by reading.
