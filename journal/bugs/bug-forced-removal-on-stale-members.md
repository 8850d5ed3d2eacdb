# A forced removal went by members that the log had changed

**Who found it.** It was [known from reading](../decisions/operator-commands.md#what-is-left). It was shown on the answers alone, and not on real processes.

**How it showed.** A range on A, B and C has logged the change that puts its learner D in C's place. A and D are down. B and C answer with the members that they have applied, so A may be declared gone. The logged change then needs A or D.

**The cause.** A replica told only how many changes of members it had logged. The command allowed for one by two rules, which covered stores that are written off, and not one that is merely down.

**The fix.** A replica also tells the descriptor that its log would leave, and the voters that remain must be a majority of that one too.

**What cannot be fixed.** A leaving store that does not answer may be given a vote by a leader that nobody can hear. Only an answer from every store excludes that, and then no two dead nodes could be removed. It costs that range one voter for a while, and no write.

**The tests.** Three cases of `TestDecisions`, and `TestReplicaTellsTheMembersThatItHasLogged`.

**The cost.** `ReplicaInfo` has a new field.
