# An attack on expiry, archives, cursors and backups

A model that wrote none of these read their code, and used the commands on clusters of `seam local`. It looked for lost data, a false success, and a certificate that reaches past its prefixes.

## Found

| what | how | state |
| --- | --- | --- |
| [A leap of the clock expired new keys](../bugs/expiry-by-a-leap.md) | reading, and then the clocks' model | fixed |
| [An empty bound let every key expire](../bugs/expiry-of-an-empty-bound.md) | reading | fixed |
| [An import of an archive gave a key's oldest value](../bugs/archive-imported-oldest-first.md) | the manual's recipe | fixed |
| The manual let a reader create its cursor at each start. One that has expired then begins anew, and a reader that resumes from it skips changes with no error. | reading | The advice is corrected, and the answer now says whether the cursor is new. |
| `restore --prefix --deleted-from` does not read partial manifests. It says that the backup ends earlier. | a run | [fixed](../bugs/bug-undelete-from-a-backup.md) |
| `restore --prefix` does not print the time that it took, which for a lost range is that of the loss. | a run | left |

## What held

| attack | outcome |
| --- | --- |
| Two archivals at once, eight times, killed after 1 to 4 s unless they had ended, beside a writer of 8,000 late puts. | The archive and the cluster together had the last value of each of 61,117 keys. Only about the first pair was killed. |
| An archival of a key, and of a prefix, of 4,096 bytes. One to `/dev/null`, one with a reader's certificate, and one of a range with no majority. | The first two worked. The others failed, and deleted nothing. |
| A certificate for `t/` tried to archive, watch, and create, list, advance or drop cursors of other keys, and to set an expiry. It also sent 19 queries to `GET /v1/watch`, with empty, doubled, misspelled and open bounds. | It saw and changed nothing outside `t/`. It can learn that a cursor's name is taken. |
| A certificate was revoked during a feed over HTTP. Another feed began before the kept history. | The first ended in about a second. The second got its error before any line. |
| With `history.keep=1s`, two of a range's three nodes were paused, twice, under a following backup. Meanwhile came an archival to the same place, a new expiry, a prune, and three more backups. | Those backups failed, and the prune deleted nothing. Afterwards `verify` passed, and restores of three times within the outages were exact. The one from before the expiry had its keys, and not the policy. |
| `seam certs --ttl` with 12 values, and `list` on a missing, an empty and a holder's folder, and with a revoked certificate. | Each bad one was refused with its cause. |

## Only read

Idle rounds, takeovers between a partial and a whole manifest of one name, and forks with archived manifests were read and not run. Nothing was run on S3 beyond the existing tests.
One order of events may hide a fork. Two copies write at once, the operator deletes the `fork-` file but not the drill's manifest, and the real cluster writes no more.
Once the real one's manifest is archived, the drill's later one vouches for it, and the drill can back up there. The manual says to delete the drill's manifest.

## Tried later, by another reader

| what | outcome |
| --- | --- |
| That order of events | It was real, and a job that had been stopped needed no archiving for it. [It is fixed](../bugs/race-vouched-for-its-rival.md). |
| The second fix to expiry, `Outlived` | [It could still act early](../bugs/expiry-by-a-leap.md), and is replaced. Expiry now runs in the simulator, and on real nodes with a wrong clock. |
| Merges after a restore, `mergeLosesHistory` | A restored range stays in the phase `OPEN` for good, so the exception for a restore's thresholds never ends. A leader whose copy lacked both a new cursor and a shorter `history.keep` would have merged that cursor's history away. The exception now needs a fresh copy. No release had it. |
| [A follower that holds a difference](review-of-0.4-answers.md), under a leader of 0.3, on real nodes | If it was the wrong replica, the leader's second check outvoted it, and it answered rightly 0.2 s later. If the replicas agreed, it stayed silent, and the leader checked about once a second, 167 times by the last look. That lasts until the upgrade, and is a known issue. Neither gave a wrong value. The scenarios are `upgrade-difference` and `upgrade-no-difference`. |

A first version of those scenarios passed without testing anything. It told the leader of the difference after cutting it off, so the request never got past the audit trail.
