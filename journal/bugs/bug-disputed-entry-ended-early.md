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
It suspected the writes that are proposed together before the verdict is applied, and was right.

## Resolves that shared an entry behind the verdict

**How it showed.** Ten Resolves came just after the leader had logged the verdict, and shared an entry. Nine were of touches, whose keys held 512 KiB on the followers alone. The leader acknowledged all ten, and
both followers still had the last hold. Its home would then have forgotten the decision, and an operator who trusted the two would have had that leg of an acknowledged transaction aborted.

**The cause.** A leader in doubt gave up on an entry that was proposed before the verdict only if it had a write that depends on the holds or the values. A Resolve does not, but it can be cut off.

**The fix.** A leader that is disputed or named as diverged reports every write of a shared entry as unknown. Their callers send them again, each to an entry of its own or to another leader.
To apply only the first write of such an entry on every replica would have changed what an entry does, and would not have covered a diverged leader, whose range goes on sharing entries.

**The test** is `TestLeaderInDoubtAcknowledgesNoResolveThatAReplicaHasNoTimeFor`, and the mutant is `doubted-leader-answers-no-shared-entry`.

**What is left.** An entry before the verdict can still be cut short unevenly, and is acknowledged, as is anything that a wrong leader does before a check finds it. Replicas with the same data always end an entry at the same write.
