# New watches of a lost range delayed all others

**Found by** the independent test of the clients.

**How it showed.** While 32 or more new etcd watches waited for a lost range, other clients' watches of healthy ranges each took 14 s to start.

**The cause.** Only [32 watches at once](bug-burst-of-watches.md) may open a feed to learn the present. Those of the lost range kept their places for 15 s.

**The fix.** A watch first waits for its ranges to answer, which takes no place.

**The cost.** A watch with no start takes one more read of each of its ranges.

**The test** is `TestNewWatchesOfALostRangeDelayNoOther`.
