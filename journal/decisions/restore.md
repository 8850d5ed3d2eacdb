# Restoring into a new cluster

A salvage leaves files, and something must load them. The target was 60 million accounts, salvaged and restored, in 15 minutes on one machine.
The hard part is not speed. Loads keep their timestamps, so they land beneath the closed timestamp, which every other part of Seam takes to be impossible.

Only the chosen designs were built. The other options below were argued, not measured.

## The files

| choice | why | instead of |
| --- | --- | --- |
| The manifest has a SHA-256 for each chunk of 2 MiB. | A chunk is checked before any of it is loaded, on whichever node reads it. It is also the unit of retry and of progress. | One sum for a file. That is known only at the end, when wrong data is in the log, and a rerun would take it for a repeat. |
| zstd at its fastest level. | The ledger's 228 MiB became 144 MiB. Pebble already brings the library. | |
| Pebble's `vfs` for folders, behind a small interface. A file is synced, and then linked to its name. | A link never replaces a file. The same code runs in memory, and under a simulated power cut. | A library for folders and S3 alike, which would bring a cloud SDK before anything uses one. `s3://` came later, as [one more `Bucket`](backups.md#s3). |

## Where "closed" is kept

In each range's replicated state (R39). A flag for the whole cluster reaches the nodes by polling, so a write could be acknowledged after the cluster was found empty.
In the log, the write is either before the entry that closes its range, and the restore is refused, or after it, and is not applied.
It costs five entries for a range. It also means that the command keeps no state.

Closing is separate from clearing so that it can be undone. Clearing exists because people try a new cluster with a put and a delete, and that
deletion would hide the older version that is restored. To refuse such a cluster was no option: whether the deletion is still stored depends on garbage collection.

Without TLS everyone is an admin, so a certificate cannot tell an operator from an application. The commands mark their requests instead.
The refusal has a code of its own. As `UNAVAILABLE` a caller would wait out its timeout, and as `REFUSED` a merchant's retry might read as declined.

## Replicas that missed the load

A lagging replica holds later data against its own, and objects if a value from its own time is missing (R22). After a restore every value is from its time.
So one node that was down during the load would have its ranges disputed. A replica that is loading now claims no time at all, and one from before the range was
cleared is not compared. Each of the three guards has a mutant.

## Time

`scripts/salvage-time.sh`, with the nodes and the command on four cores of a busy machine, and `node.memory=2GiB`. One run each.

| accounts | salvage | restore |
| --: | --: | --: |
| 1,000,000 | 4.8 s | 8.6 s |
| 6,000,000 | 7.2 s | 43.4 s |

The restore is bound by the processors, at about 9 µs for a key on a replica. Of a node's profile, 31% is Pebble's flushes and compactions, 20% is the lookup that makes a
repeated load harmless, and 9% is filling the cache. No part stood out, so none was changed. Ingesting tables would save most of all three, but needs a second way to replicate data, and the target does not call for it.

### On 32 cores

The target is to salvage and restore 60 million accounts within 15 minutes on one machine. The first run at that size was stopped during its restore. [A later one](../runs/whole-job.md#backup-restore-and-salvage) met it.

The machine was a virtual one that ran nothing else, with 32 AMD EPYC cores and 128 GiB. The nodes' data was on its ext4 disk, and the files were in `/dev/shm`, so they cost no disk time.
Two commits took turns, with no warm-up, at `scripts/salvage-time.sh 2000000 --set node.memory=16GiB`. Each run loaded a new ledger, and the checksum of every key was the same after the restore.
The newer program is that of 783dc609. The last column is how long the 32 cores waited for the host, in all, over the whole script.

| run | commit | salvage | restore | both | whole script | waited for the host |
| --: | --- | --: | --: | --: | --: | --: |
| 1 | 65610a0e | 6.5 s | 6.6 s | 13.1 s | 60 s | 98 s |
| 2 | newer | 5.5 s | 8.0 s | 13.5 s | 47 s | 114 s |
| 3 | 65610a0e | 6.3 s | 7.3 s | 13.6 s | 45 s | 69 s |
| 4 | newer | 6.2 s | 6.5 s | 12.7 s | 46 s | 65 s |
| 5 | 65610a0e | 5.1 s | 5.3 s | 10.4 s | 41 s | 35 s |
| 6 | newer | 5.0 s | 5.4 s | 10.4 s | not timed apart | 14 s, with the large run |

The commits do not differ by more than the runs do.

The newer one then ran once with 60,000,000 accounts and 79 GiB of free disk. Loading and checking took 341 s. The salvage took 47.4 s, and wrote 8.3 GiB.
The run had been given 485 s in all, which was too little: it was stopped less than 97 s into the restore, so its files were never verified.
At the small runs' rate the restore would take 160 to 240 s. That is only an estimate, and compactions cost more in a larger store. Allow the script 20 minutes or more at this size. [A later run](backups.md#sixty-million-accounts) restored as many in 269 s.

The script's two checksums now scan one span on each core. What that gains by itself was not measured.

## What the storms found

A salvage that is run just after an interrupted one met stores that were opening again, and took them for missing. All eight scenarios failed so. It now waits for a node that says that its store is opening.

The new judge was wrong twice, each time about one payment in 3,400. The second was traced before it was changed. The cause of the first is only inferred.

- A repeat was answered with a timestamp a second earlier than the acknowledged one. That fits a survivor which had led the range, and had the first attempt in its tail. It is allowed only where the report says that the write may be lost.
- After a death and a reboot, an acknowledged span delete was "unknown". Its record was in the files, and a salvage masks such records in a doubtful tail on purpose.

## Changed fault tests

| was | is |
| --- | --- |
| `TestRecoveryLosesOnlyWhatItShows`, `TestTransferThatARecoveryDividedIsNotConfirmed` | The scenario `salvage-two-of-five`. It adds splits, merges, dated IDs, single writes and span deletes, kills both commands, and kills a node during the restore. |
| `TestRecoveryRefusesTheLostPastWhateverTheClock` | `salvage-clock`. Every scenario requires that new versions are later than lost ones, and that the lost past is too old to read. `TestRestoreRefusesTheLostPastWhateverTheClock` has the old schedule. |
| The replay's fault `recover` | `seam-chaos replay --salvage` |

`salvage-reboot`, `salvage-two-of-three`, `salvage-three-of-five`, `salvage-old-disk`, `salvage-old-disks` and `salvage-twice` play other rows of [the deleted tests](lost-majority.md).

Two things are less strict than before.

- A repeat of a finished transfer may get its first answer although a leg is lost, if the report names that leg's span and time. Traces made that "unknown", and they are gone.
- The replay loses its disks once, and its callers stop before the second goes, since they must move to other clients. The storm's own load runs only afterwards, and `node.dead-after` is a minute. The scenarios lose disks under load.

## A second run that met busy nodes

`TestRestoreOutlastsItsCommandAndANode` failed once under the race detector on four crowded cores, with `the node's disk does not answer`.
The first command's loads had kept the nodes' workers so long that they turned new clients away, and the second command gave up on its one try to connect.
It now asks for the status to see that the cluster is there, and leaves the rest to its requests' own retries.
