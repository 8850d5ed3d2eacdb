# A following backup never caught up

**Who found it.** The independent test of backups.

**How it showed.** After its place was away for 65 s, a following backup fell ever further behind, with `backup.rate` below the rate of writes.

**The cause.** The changes of any period of over a minute were paced, so each round was longer than the last.

**The fix.** The changes of a following job are never paced, as the reference had said.

**What it costs.** Catching up competes with requests for the processors.

**The tests.** `TestOnlyTheChangesOfAJobThatFollowsEscapeTheRate`.

`TestFollowingCatchesUpAfterItsPlaceWasAwayForOverAMinute` plays it on real nodes.
