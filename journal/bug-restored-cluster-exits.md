# A restored cluster exits when one node knows of what it gave up

This is open. It costs availability until an operator acts, and no data.

**How it showed.** A review of [the rule that stops backups](bug-backups-keep-serving.md) reproduced two cases.

- Three nodes were put back together across a reboot, on purpose, and took writes. One was then restored from a newer backup, of the line that had been given up. Its peers, whose disks were current, took that for proof and exited.
- Three voters were restored one at a time, and lost no write. Only a fourth node had heard two of them get past their backups, and it was away throughout. When it returned, the cluster stopped.

**The cause.** One peer that has heard three disks get further is proof enough, and the proof never expires. A restore across a reboot asks for no operator's word, so nothing records that it was meant.

**Why it stays.** In both cases the nodes are shown what backups are shown by the first of their originals that they meet. To go on would bring back that bug's wrong answers, which are worse.
A fix needs a lasting word from the operator that a restore was meant. None was tried.

**What was mended.** The node's last words, and the runbook, offered an empty folder as the way to keep the later writes. Here that would destroy the only copies of all that was written since the restore. Both now say what each choice gives up.

**The tests** are the expected failures `TestOneLaterBackupDoesNotStopARestoredCluster` and `TestRestoresInTurnDoNotStopACluster`.
