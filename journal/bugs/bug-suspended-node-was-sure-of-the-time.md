# A node that woke from a suspend was sure of the time at which it had slept

**Found by** the review of the clocks, as a limit.

**How it showed.** By reasoning, and then in a model of three stores: after a suspend of an hour, a store served recent reads of that age, and called the present the future, for up to a second.

**The cause.** A store is sure for a second after another machine's word, by its monotonic clock, which a suspend stops. The batches that had waited in its sockets seemed new by it too.

**The fix.** The kernel moves the wall clock on when it resumes. A store whose wall clock has jumped forwards since its last vote is unsure, until every word in a vote echoes a moment after the jump.

A hypervisor may stop both clocks, and tell the guest nothing. No fix is possible then, short of asking a peer for each recent read, which would make it a current read:
the node's state and inputs are just those of a run without the pause, in which it must answer alone. The answer is still exact at its timestamp, and the first news from a peer ends this.

**The cost.** A write and a recent read read one more clock. After a jump of its wall clock, a node makes them wait for one exchange of heartbeats.

**The test.** `TestMachineThatWasSuspendedIsUnsureUntilItHearsNews`.
