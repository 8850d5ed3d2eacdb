# A range needs one zone while it changes between three and five replicas

**This is open**, as `zone-lost-while-replicas-change`. It costs availability, and no write.

**Who found it.** The independent test of the core, on real processes.

**How it showed.** Six nodes in three zones changed from three replicas to five, or back, and one zone was killed meanwhile. Between 4 and 9 of 60 ranges took no write while it was away.

**The cause.** One voter is added or dropped at a time, so a range passes through four. Four in three zones are 2-1-1.

**Why it is not fixed.** No fix was built. One joint change of two voters would do, and needs a new kind of entry. The rule for returning disks (R19 and R20) has been model-checked only for changes that add one voter and drop one,
the comparison of replicas (R22) lets one copy of the leader join at a time, and a forced removal allows for one learner. Each would have to be shown safe again, and a mistake there loses writes.

**What to do.** Change the number of replicas while all zones are well, and bring a zone that fails meanwhile back.

**The test.** `TestRangeOutlastsAnyZoneWhileItsReplicasChange` is the expected failure.
