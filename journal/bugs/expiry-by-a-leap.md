# A leap of the clock expired keys that had just been written

**Who found it.** [A review](../reviews/attack-on-archives-and-expiry.md), by reading. No release had the bug.

**How it shows.** The nodes restart, one machine stays down, and another has a clock that is behind. The earlier of two new clocks sets the time, so writes are stamped just after the last one before the outage, and that time then runs at seven eighths.
Nothing expires meanwhile, since the wall clocks disagree. Once the third machine is back, they agree, and a key that is seconds old seems as old as the outage.
A clock that runs slow beside only one other machine holds the time back too. A jump of all the clocks did the same: a step of a year would have deleted every key under a policy.

**The cause.** The sweeper compared a stamp of the cluster's clock with the wall clocks. History and request IDs age by time that two machines have seen pass, and keys did not.

**The fix.** A key must be old by both measures. So a node that has just started waits for the expiry or ten minutes, and a leap makes keys late by as much.

**The second fix.** That left a node that starts after the write, which has not seen the leap, and after its ten minutes took the stamp at its word. Now a node waits for the whole expiry, so every older key counts as written when it started.

**What is left** costs only time. Nodes that restart more often than the expiry delete nothing. A range could log marks of witnessed time, as it does for request IDs, and those would outlast restarts.

**The tests.** `TestNothingExpiresWhenASlowClockIsOutvoted` shows both measures in the clocks' model, and `TestNoKeyAgesByALeapOfTheClock` the sweeper. The mutants are `expiry-by-a-leap` and `expiry-after-a-start`. Neither has real nodes with a wrong clock.
