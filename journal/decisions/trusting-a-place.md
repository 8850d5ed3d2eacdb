# Trusting a place

Backups were confirmed that could not be restored: [on one node's own disk](../bugs/bug-backup-to-one-nodes-own-disk.md), [above a lost file](../bugs/bug-backup-on-a-lost-data-file.md), and [on a base that a prune was deleting](../bugs/bug-prune-cuts-another-spellings-chain.md).
Each time one node had believed a name. The options below were argued, and only those marked as tried were built. None was timed.

## Is this the place?

| option | verdict |
| --- | --- |
| Keep an ID of the place in the job, and in a file there | No. A copy has the same ID, the manual lets the file be deleted, and older places have none. |
| Every node must see each manifest | No. One bad mount would stop all backups. |
| Most of the live nodes must see each manifest | Tried, and not enough. Three owners in turn wrote the same round, each to its own copy of the place. The second then found a manifest of that name on the first. |
| **That, and a probe with a new name from each owner** | Chosen. A probe for every manifest would be simpler, but leaves a file every two seconds where the nodes may not delete. |

An empty place may be a missing mount or a deliberate clean-up. A following job waits, since that keeps its pin and leaves no gap. A single backup begins anew, since scripts move the old folder aside before each one.

## Is the chain whole?

| option | verdict |
| --- | --- |
| Read every byte for each backup | No. An hourly backup of changes would read the whole cluster from S3. |
| Ask for each file | No. A chain of 5,000 manifests has up to 80,000 files. |
| **List the files with their sizes and times, and read those that look changed** | Chosen. A manifest implies the size of each of its files, so the format did not change. A listing only raises a suspicion, and the checksums decide. |

A command waits for this check. A following job makes it beside its rounds, so that a large place does not add to the lag.

## A prune beside a backup

A lock in the place would need leases and clocks, and S3 servers that heed conditions. Two orders do without one. A prune deletes only what is older than a full backup in its last listing.
A command is answered only if, in a listing made after its manifest, its chain rests on the newest full backup. If that listing lacks the prune's base, the prune's listing has the manifest.

## A key with gigabytes of changes

Ending a file within a key would change the format, since spans tile the keys. Uploading in parts does not, so ef3e152a still reads all that is written.
