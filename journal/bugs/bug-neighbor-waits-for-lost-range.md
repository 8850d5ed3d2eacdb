# A left half waits for a right half that has lost its majority

This bug is open.

Its name is `neighbor-waits-for-lost-range`. It is the known cost of [keeping a replica's keys until another has them](../decisions/no-remnants.md), and it costs availability.

**How it shows.** C misses a split, and the left half then moves from B to D. A and B die. The left half has C and D, a majority, but serves nothing until A or B is back, against D21.

**The cause.** C needs a snapshot of the left half, which would clear the last copy of the right half's keys (R16).

## The attempt that failed

If its range needed the snapshot and nobody spoke for the other keys, C gave them to a *stub* in the same atomic step. That was a replica with an ID of its own and the old generation, whose Raft never ran.
So the keys had an owner (R7), and a salvage could read them. It took about 60 lines, and the left half served.

But it lost a confirmed write. The snapshot also resets C's log, and a salvage needs the tail of that log as much as the keys. In the simulator, A and C acknowledged `x=8`, and C was cut off before it heard that this was committed.
With A and B lost for good, a salvage gave `x=8` without the stub, and `x=7` with it. So it was taken out.

C cannot apply that tail first, since neither it nor D, whose log begins later, knows whether it was committed. A stub only for a replica with no such tail would seldom help, since a follower that is cut off under load has one.
A fix must move the tail to the stub's log before the reset, and teach a salvage to replay one range's entries on a part of its keys. That was not built.

**The expected failure** is `TestLeftHalfServesThoughAVoterMissedTheSplitOfALostRightHalf`.
