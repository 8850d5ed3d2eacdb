# The word for old disks left newer disks serving beside it

**How it showed.** A tester who attacked the fixes of the word found it on real processes. Three nodes of five were put back from backups and given `seam init --force`, while the other two were down. Those two were then started.
The runbook said that they would be fenced. They served every range of which they were the majority, so both sides acknowledged writes, and current reads missed them (P2, P3, P49). Six runs of six failed, on 4 to 11 keys of 24.

**The cause.** A later lineage fences a node only if its bearer passes vetting, so that a stray copy's recovery cannot stop the original (P51). A cluster that is restored on purpose is made of copies too, and fails. The node then ignored it altogether.

**The fix.** A stray copy runs beside its original, and a restore takes its place. A node that meets such a lineage, or a rival one, now asks which stores run in it (`membership/superseded.go`). It refuses clients while it has no live majority of its own stores,
or while it misses two and finds the other side's stores only among the missing. Silence is enough for that, since nothing is recorded or deleted, and the refusal ends when the stores return.
The runbook, `seam status` and the word's refusal now say to empty the folders that take no part.

**The tests** are `TestNodesThatTheWordLeftOutRefuseOnceTheyMeetIt` and `TestOnlyASideThatLooksLikeARunningOriginalServesBesideARecovery`. The mutant is `left-out-nodes-refuse`. The tester's script passes in each of its three modes that failed.

**What it cost.** An original that has lost two nodes or its majority, and also meets a recovered stray copy, may refuse even the ranges that it could serve. That lasts until the nodes return, or the copy is stopped and the refusing nodes are restarted.
Each greeting from such a copy costs one more question. No format has changed.

**What is left** is `originals-beside-a-restore`, which `TestMajorityThatReturnsAfterABackupWasRecoveredGivesNoOldAnswer` shows. No rule in the node can close it and keep P51. Take two histories of nodes A, B and C.

1. A is down. Somebody recovers A's backup as a drill, naming B and C as lost. B and C restart, and meet it. They are the cluster, and must serve, as `TestRecoveredBackupIsKeptOutThoughItsOriginalIsDown` requires.
2. All three are down. The operator recovers A's backup in earnest, naming B and C as lost, and clients write to it. B and C restart, and meet it. They must not serve.

B and C have the same disks and get the same messages in both. Only the operator's intent differs. The same holds for a whole cluster that is restored on other machines while most of its originals run.

Nodes that have yet to meet the restored cluster are in the same position. In one history it exists and they cannot reach it, and in the other the missing nodes are merely down, and their ranges' majorities must serve.
A node greets its seeds and its missing peers as it starts, and all the time after that. So this lasts only while it cannot reach them, and begins again with each restart.

**The attack.** A tester who did not write the fix got no stale read in four runs on real processes, and confirmed the cost. A healthy cluster with two dead nodes that it had not removed refused everything after it met a recovered backup of one, even once that had stopped. `seam node remove --force` on the dead nodes ended that.

**Since then** [recovery in place has been deleted](../decisions/lost-majority.md), and `originals-beside-a-restore` with it.
