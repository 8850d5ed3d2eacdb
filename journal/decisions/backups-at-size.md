# Backups at size, and beside a lost range

A review found that a week of following leaves 240,000 manifests, which `seam backup` listed twice within its minute. An idle cluster wrote one every two seconds. Any cluster wrote a full backup every 5,000 of them, though a terabyte takes longer than that to copy.
And one range with no majority stopped the job, whose pin then kept the whole cluster's history.

Only the chosen designs were built.

## Listing

A place that has the cluster's claim is judged by its first page of manifests. A new job looks back a minute for the newest, then sixteen times as far, and so on. It lists everything only if that one is not its cluster's.
A prune lists the data only up to the last time that it deletes. `list`, `verify`, `prune` and a restore still list every manifest, which is 240 requests for a week. A folder has no such order, so each round reads all its names.

## An idle cluster

A round that finds no change, in the keys or in the system records, writes nothing, and the next reads from the same manifest. An empty manifest comes after 2 s, then four times as long as nothing had changed, and at least every ten minutes.
Never writing one would leave recent times that `--at` cannot name, and hold the pin for ever.

The first draft had a hole, which was found by reading. An author vouches for every time before its last two rounds. So a copy of a running machine, which has the same author, could write while the real cluster was idle, and both would accept that. A round that writes nothing is now taken back.

## When to write a full backup

| option | verdict |
| --- | --- |
| By bytes alone | No. A restore holds every manifest of its chain, and a command tries each file. A quiet terabyte would have millions. |
| Roll each ten minutes into one manifest, from the history | The names allow it, and it would bound chains and listings for good. But it reads every change twice, and keeps five times the history. |
| Roll them up from the files | The same with no cost to the cluster. It needs a merge that many nodes share, and is the next step. |
| **By bytes, where a manifest counts as 2 MiB, up to 50,000** | Chosen. A large cluster writes a tenth as many full backups.  |

## A lost range

| option | verdict |
| --- | --- |
| Let a manifest's spans have different times | No. A listing would no longer show what can be restored, and a restore could have half of a transaction. |
| Drop the pin after a while | No. It saves nothing, and costs a gap and a full backup. |
| A cursor for each hole | No. The cursors have room for few, and a user could drop them. |
| **Partial manifests under other names, completed later** | Chosen. The timeline, the prune and older readers see only whole ones. |

The job's record has at most 16 spans that cover its holes, and they lower the GC limit as cursors do. With more lost ranges than that, the keys between some of them keep their history too.
Partial manifests are found by going back from the record's time, whose random last digits no copy shares. Going forward on a fixed grid would have let a drill's file into the real cluster's backup.
A restore of the whole cluster from partial manifests, with its holes in doubt as after a salvage, is not built.

## Runs

With 241,920 manifests in a place whose pages take 150 ms, `seam backup --follow --detach` took 1 s and 11 listings. It used to fail after a minute.
In one run of `backup-partial`, two of five nodes were away twice for 27 s under payments. The backup was whole 3.1 s after they were back, with no gap, and a restore of a time in the first outage lost no payment and paid none twice.

## A week of following

`TestWeekOfFollowing` writes ten days of rounds, with a full backup after each longest chain. From the eighth day it prunes to a week, counts the files that are left, and restores old and random times.
Each request takes 30 ms of simulated time. It found no wrong restore and no file left over, but two commands that were too slow.

| 2,000 rounds a day, simulated time | before | after |
| --- | --- | --- |
| pruning a day | 80 s | 72 s |
| listing | 0.5 s | the same |
| restoring the longest chain | 27 s | the same |
| verifying a week | 46 minutes | 5.8 minutes |

A busy cluster has 43,200 rounds a day, so by proportion those are 26 minutes, 10 s, 10 minutes and two hours. That size was not run.

A verify read one manifest at a time, and now reads eight. A prune deleted eight data files at a time, which would not keep up with a cluster that writes a hundred in each round, and now deletes 64.
It still deletes the manifests one by one, newest first, since an interrupted prune must leave no break. Manifests are still not rolled up.
