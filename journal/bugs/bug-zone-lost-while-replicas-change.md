# A range needs one zone while it changes between three and five replicas

**Who found it.** The independent test of the core, on real processes.

**How it showed.** Six nodes in three zones changed from three replicas to five, or back, and one zone was killed meanwhile. Between 4 and 9 of 60 ranges took no write while it was away.

**The cause.** One voter was added or dropped at a time, so a range passed through four. Four in three zones are 2-1-1.

**The fix** is in `placement/pair.go`. If four voters would need a zone or a machine that three can do without, two join or leave in one joint change. The second learner is added once the first has caught up.
With no fifth store at hand, the range stays at three. The entry has a new field, so this needs cluster version 3.

Three things had assumed one voter at a time.

- **The rule for returning disks** (R19 and R20) is unchanged. [Its model](../decisions/recovery-model.md) has four new searches and two new storms, in which pairs join and leave.
  They hold in 57 million states. One first met the known wait of three voters, one gone and one returned, in the half that was going out. The model now allows that wait there too.
- **The comparison of replicas** (R22) comes after both snapshots, and before the change. A verdict now taints both learners, and either of two voters that leave can be noted as unheard.
- **A forced removal** already looks at every learner, and at the descriptor that a logged change would leave.

**The cost.** A growing range has a learner, and so cannot split, for the time of two snapshots in a row.

**The tests.** `TestRangeOutlastsAnyZoneWhileItsReplicasChange`, `TestRangeStaysAtThreeIfAFourthVoterWouldWeakenIt` and the script `replicas_change_in_pairs`.
