# Telling a cluster's backups from its copies'

**The problem.** Copies of the nodes' folders have the cluster's ID and its jobs. A round used to accept a manifest unless some rule showed it to be a copy's.
Each test found a case between the rules. Two fixes held only up to a bound, [32 KiB of audit trail](bugs/upgrade-images-older-than-the-job.md) and [32 authors](bugs/drill-place-synced-back.md), and a rule that went by the job's times gave two false forks.

**The decision.** A round accepts only what its cluster's records vouch for. If they have been trimmed, that costs a new place, and never a wrong restore.

| manifest | what vouches for it |
| --- | --- |
| It names an author. | The cluster has recorded that author, and a round of it that may have ended then. No job, name or audit entry matters. |
| It is ef3e152a's. | The cluster's trail has the latest backup command of its chain, and it ends within the times to which ef3e152a had taken a job there. |

A reader has no cluster to ask. So each manifest carries the authors of the whole time since its place's last one, and a stranger between two of them is disowned by the second.

**Other options.** These were weighed, and not built.

| option | why not |
| --- | --- |
| Tell a trimmed entry from one that the cluster never had, by their order | It fails once the copy has run 400 commands of its own, so it only moves the bound. |
| A new author for each round, against copies of a running machine | A following job would push out its own 400 in a quarter of an hour. Its last two rounds' times do the same in a few bytes. |
| Accept any of ef3e152a's manifests from before some job's stop | A drill's following job would pass whenever a job to another place was stopped afterwards. |
