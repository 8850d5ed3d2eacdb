# A disputed range acknowledged a put that two replicas had no time for

**How it showed.** On stores with a scripted clock, both followers had a value of 512 KiB that their leader lacked, and the range was disputed over its keys alone. A put of that key was sent again ten times, and
went into one entry with a put of another key. The leader acknowledged that last put, and neither follower had it. An operator who then trusted the two would have lost an acknowledged write.

**The cause.** An entry takes no more writes once it has examined 4 MiB of stored values. That is the same on all replicas only while their values are. [A disputed range takes writes](bug-disputed-leader-took-its-own-word.md)
that do the same whatever their key holds, but a put that is sent again examines the value that it replaced, and so does the Resolve of a touch.

**The fix.** While a range is disputed, each write has an entry of its own. The first write of an entry is always applied.

**The test** is `TestDisputedRangeAcknowledgesNoPutThatAReplicaHasNoTimeFor`, and the mutant is `disputed-writes-go-alone`.

**The cost.** A disputed range logs more entries. Nothing stored or sent has changed its form.

## A second reader

By reading, it holds: an entry's allowance is counted from its own start, and a round that ends early only puts entries off. The mutant is caught. No test was changed.
Writes that were proposed together before the verdict, and are applied after it, still share an entry. They can be cut short unevenly, as any could before the check found the difference. That was not reproduced.
