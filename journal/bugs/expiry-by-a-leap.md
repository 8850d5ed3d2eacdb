# A leap of the clock expired keys that had just been written

**Who found it.** [A review](../reviews/attack-on-archives-and-expiry.md), by reading. No release had the bug.

**How it shows.** The nodes restart, one machine stays down, and another has a clock that is behind. The earlier of two new clocks sets the time, so writes are stamped just after the last one before the outage, and that time then runs at seven eighths.
Nothing expires meanwhile, since the wall clocks disagree. Once the third machine is back, they agree, and a key that is seconds old seems as old as the outage.
A clock that runs slow beside only one other machine holds the time back too. A jump of all the clocks did the same: a step of a year would have deleted every key under a policy.

**The cause.** The sweeper compared a stamp of the cluster's clock with the wall clocks. History and request IDs age by time that two machines have seen pass, and keys did not.

**The fix.** A key must be old by both measures. So a node that has just started waits for the expiry or ten minutes, and a leap makes keys late by as much.

**The second fix.** That left a node that starts after the write, which has not seen the leap, and after its ten minutes took the stamp at its word. Now a node waits for the whole expiry, so every older key counts as written when it started.

**The third fix.** A second reader showed that the second was not enough. It took the sweeper's own clock to be the one that gave the timestamp. Of five machines, two restart while cut off from the others, one with its clock a month behind.
They are a range's majority, and its timestamps go on from its last write, which may be hours old. The other three see no leap. In the clocks' model, five seconds after the network healed, one of them called such a timestamp an hour old.
Waiting for the whole expiry also stopped it for good where nodes restart more often. Both are gone with [marks of age](../decisions/expiry.md#marks-of-age), which rest on a read of the span and on no clock's reading.

**The tests.** `TestNoKeyAgesByALeapOfTheClock`, `TestSpanIsMarkedOnlyOnceItHasBeenRead`, `TestStormsWithExpiry` and the scenario `expiry`, which has real nodes with a wrong clock. The mutants are those of R72.
