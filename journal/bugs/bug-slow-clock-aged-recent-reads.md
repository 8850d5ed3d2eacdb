# Beside a single peer, a slow clock made old data seem recent

**Found by** the review of the clocks, as a limit.

**How it showed.** By reasoning, and then in a model of two stores: with one clock a hundred times too slow, a state of over a minute ago passed for recent.

**The cause.** Of two machines the slower sets the cluster's time, and a read is recent if it is within a second of that.

**The fix.** Two stores also time the cluster's clock by the faster of their monotonic clocks. If it has taken over 20 s to advance by 5 s, they refuse recent reads. So the last second never began more than 40 s ago.

**The cost.** While only two machines talk, and one's clock is over four times as fast as the other's, recent reads get `ErrUnavailable`. A leap of either monotonic clock does that for up to 10 s. Other requests are served.

**The test.** `TestSlowClockBesideOnePeerMakesNothingOldSeemRecent`.
