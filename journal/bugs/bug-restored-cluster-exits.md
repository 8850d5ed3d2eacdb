# A restored cluster exited when one node knew of what it gave up

**How it showed.** A review of an earlier [rule that stopped backups](bug-backups-keep-serving.md) reproduced two cases, in which every node of the only cluster that served exited, and would not start until a file was deleted on each.

- Three nodes were put back together across a reboot, on purpose, and took writes. One was then restored from a newer backup, of the line that had been given up.
- Three voters were restored, first two and then the third, and lost no write. Only a fourth node had heard the two get past their backups, and it was away throughout.

**The cause.** A restore across a reboot asks for no operator's word, and there was no way to give one that would last.

**Why they cannot just go on.** In the first case, the newer backup may as well be the original, returning to backups that were started by mistake. In the second, the two may as well have committed a write while they were heard to get further:
a count of syncs does not say what was synced. The nodes have the same disks and messages in each pair of histories, and in one of each pair to answer is to deny an acknowledged write. So they refuse in both.

**The fix.** They stay up, say in the log, in `seam status`, in `/readyz` and in each refusal which disks were old, and go on after `seam init --force` on any one node. The word spreads by gossip and is kept, so the same proof never stops them again.
Restores that really are one at a time no longer count at all, however late the news of them comes, since no quorum rested on them.

**The tests** are `TestOneLaterBackupDoesNotStopARestoredCluster` and `TestRestoresInTurnDoNotStopACluster`, which were expected failures. They required only that no node exit. They now also require the refusal, and the latest write after one word.

**What it cost.** Such a cluster still waits for an operator once.

## A second reader

Both tests were read against their former versions, and are stricter. [The review of the rule](bug-backups-keep-serving.md#a-second-reader) has the rest.
