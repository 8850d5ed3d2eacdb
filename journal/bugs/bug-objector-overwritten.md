# A wrong leader overwrote the replica that had contradicted it

**Who found it.** The independent test of the Raft fixes (`objector-overwritten`). No release had it.

**How it showed.** A right replica returned while another node rebooted, and refused the snapshot of a wrong leader. It then saved its data and was refilled all the same, so the range became disputed.
Its first file in `store/diverged` showed the right value, but `seam range keep` of that node spread the wrong one.

**The cause.** [A fix for an outage](bug-dispute-behind-reboot.md) let an objection give way if the range needed the objector, and another voter was at hand that is no copy of the leader.
Nothing showed that this voter agreed with the leader.

**The fix.** That rule is gone. A leader that has had an objection sends that store no snapshot until there is a verdict.

**The cost.** That part of `dispute-behind-reboot` is open again, and its two tests are expected failures.

**The test** is `TestWrongLeaderDoesNotRefillAnObjectorDuringAReboot`.
