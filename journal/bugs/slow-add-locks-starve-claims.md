# Slow add locks starved gets, writes and declines

**Found by** [the attack on add locks](../reviews/attack-on-add-locks.md), before any release had them.

**How it showed.** Six coordinators added to one counter, over links of 35 ms each way. In the simulator, two gets of three failed after 20 s, and so did two scans and every decline. No single write got through in a minute.
One coordinator answered each of those within 0.8 s. Overload makes locks as slow, and add locks begin only under load.

**The cause.** Whatever needs a key alone keeps further add locks out, unless the earliest is overdue, since its home may be away. That meant 150 ms old. Every lock there lived longer, so each claim lapsed before the key was free.

**The fix.** A leader notes how long its range's locks are held, up to 2 s. A lock is overdue only at twice the longest of late.

**The cost.** If a home is lost just after locks were slow, a waiting get can hold up the adds to its key for up to 4 s, once.

**What was left.** Over links of 100 ms each way, scans of such a counter still starved, and even one coordinator lost its sessions. [That has been fixed since](bug-far-links-lost-sessions.md).

**The test.** `TestWhatNeedsAKeyAloneGetsATurnAmongSlowAddLocks`.
