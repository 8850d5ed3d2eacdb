# A voter's word that it kept some keys counted for ever

**How it showed.** By reading, and then in a script. A replica that has missed splits is cleared only once a voter of each newer range says that it has those keys, or they are saved as a remnant (R16).
With a disk too full for that, the answer for one range could come hours before that for another. The replica was then cleared, though the first range's voters had long been silent and it might have been the last copy.

**The cause.** An answer had to be later than the dismissal, and nothing more.

**The fix.** It counts for ten seconds, plus what a slow peer is allowed. The replica asks again for as long as it waits.

**The test** is `TestOldWordOfAVoterDoesNotStandInForARemnant`, and the mutant is `custody-expires`.

**The cost.** Nothing that is stored or sent. Voters can still be lost just after they have answered, as they can just after the clearing.

## A second reader

Nothing was found, by reading. The change can only make a replica wait. An answer that has expired is asked for again, and a remnant is still saved if the disk has room. No test was changed.
