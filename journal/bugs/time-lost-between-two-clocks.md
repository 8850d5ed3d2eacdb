# Between two clocks, the time stood still and nobody knew

**Found by** an outside test of the core, which gave processes wrong clocks.

**How it showed.** Two machines heard only each other, and one had a wrong clock. After it paused or restarted, a recent read was over a minute old, and a hold was captured 13 s after its expiry.

**The cause.** The cluster's time is what two machines have reached, so it is only a lower bound. Recent reads and deadlines took it for the true time.

**The fix.** There are three parts.

- A clock that has jumped ahead may bear out a settled one. So the pause of such a machine no longer loses any time.
- Where nothing shows which clock is right, a deadline that lies between the two is refused as unavailable. Two settled clocks that disagree now count as such a case.
- In that state, nothing from before the last gap in the votes is recent.

A first version refused all recent reads in that state. An existing test rightly demanded them of two nodes whose time runs, though a month behind.

**What is left.** If the wrong clock is behind and restarts, the time stays behind by its absence until a third machine is heard. A client whose `Now` ran on meanwhile has its dated requests refused for that long.

**The tests.** `TestOneWrongClockOfTwoHidesNoTime` and `TestDeadlineIsNotJudgedByATimeThatIsInDoubt`.
