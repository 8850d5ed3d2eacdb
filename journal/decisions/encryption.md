# How are backups encrypted, if the nodes must check them and have no key?

Each chunk is an age file, and so is the inside of each index and manifest. Checksums are of the encrypted bytes and stay outside, so nodes and prunes check files with no identity.

## The problem

A trial found a test account's number in clear text in the bucket. But the nodes do not only write a place. They read its manifests to find a fork, check every file that a backup rests on, resume a long round from the indexes that a dead owner left, and complete partial manifests.
A salvage lists its files' indexes, and an archival reads each part back. Bounds of spans are keys, so all of those files must be hidden too.

## The options

All were weighed by argument.

| question | chosen | passed over |
| --- | --- | --- |
| What is one age file? | A chunk. A reader needs no header from elsewhere, and a checksum needs no key. | A whole file, beneath the bucket: nodes could read nothing, and a prune could not check what it keeps. |
| How does another owner read indexes? | By a key of the job's, which opens outlines and no chunk. The cluster has those bounds anyway. | Not resuming: a long backup would never end while nodes restart in turn. Partial manifests could not be completed at all. |
| Where are the recipients kept? | In the job's record. | In the place: whoever may write there could add their own. |
| What does a new recipient cost? | A full backup, which the command waits for. | Only the next file: the command would succeed, and that recipient could restore nothing. |
| May a clear place become encrypted? | No. One rule then keeps clear text out of every encrypted place. | A warning: the old files would stay readable in a place that looks safe. |
| What stops a node of 0.3, which ignores new fields? | The request names the place as `age:/path`, which that refuses. | Asking its version first: it may be restarted in between. |
| How does an archival read back? | A key that lives in the command is one more recipient, so it really decrypts and compares. | Comparing checksums: that shows nothing about the encryption. |
| How can no wrapper of a bucket lose the keys? | They are a method of the interface. | A type assertion, which falls back to clear text in silence. |

The job's key is post-quantum, so that it weakens no recipient. That adds about 1.5 KB to each index and manifest.

## Measurements

`scripts/backup-time.sh 2000000 --set backup.rate=10GiB --set node.memory=2GiB`, with `RECIPIENT` and `IDENTITY` set to one post-quantum key. That is 433 MiB on three nodes, which shared four cores of a busy machine, with the files in memory and no limit on the rate.

| run | encrypted, s | clear, s |
| --- | --- | --- |
| the cores were otherwise idle | 3.0, 3.2, 3.3 | 2.9, 3.2, 3.1 |
| a fault scenario ran on them too | 9.7, 8.5, 8.9 | 10.2, 8.0, 12.1 |

So it cost 3% of the speed, and 6% in the worst pair, against a target of a tenth. The command looks only every 0.1 s, which is as much as that. The files were 0.16% larger. A restore's speed, and that with several recipients, were not measured.

## What is left

- age does not say who wrote a file. Whoever has the recipient and may write to the place can forge a backup.
- Nothing shows that anybody has a recipient's identity, until `verify` is run with it.
- The restore of a cluster sends the identity to the nodes, since the command need not see the place.
- A salvage that is run again has a new key, so it writes all its files again, and the earlier ones stay unused.
