# The Go client took a slow frame for silence

**Found by** the independent test of the clients.

**How it showed.** At 1 Mbit/s a get or a put of 1.5 MB never ended, and at 5 Mbit/s `Iterate` failed. etcd's client got the same value.

**The cause.** Only a whole frame counted as a sign of life, and pings queue behind a large one. The client hung up after at most 8 s, and began again.

**The fix.** The bytes of a frame that is arriving count too, and the answers behind it are not overdue. A client cannot see its own frame arrive, so a node that is reading a slow one sends a sign of life every tenth of a second.
A large request also has longer before it is sent again. The time in which frames trickle in does not count towards the timeout of a scan, whose pages queue behind each other.

**The cost.** A node reads the clock once for each read of a socket. A node of ef3e152a sends no such signs.

**The tests** are `TestLargestValueCrossesAThinLink` and `TestPageThatIsArrivingUsesUpNoTimeout`.
