# `TestFollowerReadsChooseTheirReplica` failed now and then

**How it showed.** In a crowded run with the race detector, a new client's first follower read went to the leader.

**The cause.** That call waits for its route, and is tried again now and then, each time for another replica. If the route arrives just before such a try, the call begins with that replica.
Any replica may answer, so the test was wrong to count on the order there.

**The fix.** The test's clients make one put before they read. What it requires of the reads is unchanged. With six copies on one core, 13 of 900 runs failed before, and none of 900 after.

## A second reader

By reading, the change is sound: every assertion is as it was, and what the puts asked is cleared before the reads. The test no longer judges which replica a client without a route asks first, and that is a preference on which no answer rests.
