# Backups

A trial as a payments team lost 21,530 entries to one mistaken span delete, and they were beyond recall after two minutes. The only copy that Seam could make needed the whole cluster stopped.
The targets: 60 million accounts backed up, and restored, in 5 minutes each on one machine; a following backup that would lose 10 s at most; and the main job within its limits meanwhile.

Only the chosen designs were built. The other options were argued, and have no numbers unless some are given.

## Reading the changes

| option | verdict |
| --- | --- |
| Ship the Raft logs | No. Entries are commands, not results, and belong to ranges that split, merge and are subsumed. A snapshot leaves a gap. |
| Have each replica export itself | No. It needs its own answer to every change of bounds, and a second way past the gate. |
| **A read, with a key and two timestamps** | Chosen. The client already retries reads through all of that, and the simulator runs it unchanged. A feed can use it as it is. |

Three things in it were not obvious.

- A page must be able to end within a key. A house account gets seven million versions in an hour.
- Blocks with nothing new are skipped, by the timestamp that each already records. But a span delete must name the keys that it found, and those are in old blocks. So a page ends where the period's tombstones begin, and what lies beneath them is read in full.
- A request record can be stamped later than its commit, by a date or a fast clock. Cut by its stamp, a backup has the payment and not its record, and the retry pays twice.

## Names, not numbers

The first format numbered its manifests. That made two owners of a job compete for a number, and a list of the covered times had to read every manifest: 30,000 for a day of following.
Now the name has the two timestamps. A listing shows what can be restored and pruned, and two writers of one name mean the same. So an owner that was taken for dead can do no harm, and the epoch only saves work.

Changes link only where another manifest ends exactly. A looser rule would mix two histories, if a cluster's folders were ever put back under the same ID.

## Restoring many small changes

| option | verdict |
| --- | --- |
| Load every manifest through the logs, and let the newest version win | It needs deletions to be loaded, and garbage collection kept away from them. Each overwritten version would cost a write on three replicas. |
| Merge all the manifests as streams | It holds a chunk of each, which is over a gigabyte for three hours of following. |
| **Hold the newest change of each key, for as many keys as fit** | Chosen. Memory is bounded, the ranges did not change, and the restore of a prefix uses the same code. Changes are read again for each 24 MiB of them, so their chunks are small, and a following backup writes a full one after 5,000 manifests. |

## The pin

The design had a pin of up to a day. Then one casual backup would keep every overwritten version until tomorrow: over 2 TB at the reference user's rate. The default is two hours, and the command says so.
Finding changes without history, by comparing keys, would suit nightly backups. It cannot restore the times between, and was not built.

## Measurements

### Sixty million accounts

`scripts/backup-time.sh` restores three nodes from made-up files, backs them up, and compares the two sets of files. One run each.

| accounts | machine | `node.memory`, `backup.rate` | restore | backup |
| --: | --- | --- | --: | --: |
| 3,000,000 | four busy cores | 2 GiB, 32 MiB | 16.2 s | 6.9 s |
| 6,000,000 | the same | 1.6 GiB, 1 GiB | 32.4 s | 4.3 s |
| 60,000,000 | a quiet one of 32 cores, whose cores waited 7 s for the host | 16 GiB, 128 MiB | **269 s** | not timed |

The large run had been given 290 s, on a guess that its restore would take 150. So it was stopped in its backup, and **its contents were not compared**. Its files were in memory, and the nodes' data on one disk.
At the default rate the small backup took just what the rate allows. For 13 GiB on three nodes that would be 140 s, which is only arithmetic.

The restore meets its target with little room, and used 10 of the 32 cores. It took 52 µs of CPU for a key, against about 20 in the small runs, so compactions are the suspect.
One guess was that 24 parts at once leave level 0 too wide. With everything scaled down (6 million accounts, 512 MiB), on four busy cores, one run each:

| parts | restore | one node's CPU | it wrote | level 0 at the end |
| --- | --: | --: | --: | --: |
| 24 of two spans, as built | 56 s | 80 s | 4.9 GB | 17 sublevels |
| 9 of one span | 47 s | 59 s | 8.2 GB | 9 |

Less CPU for more writing may be a loss where the disk is the limit, so nothing was changed without a large run. Ingesting tables is what would really help: a fifth of the CPU is the lookup that makes a repeated load harmless.

A restore from changes alone is as quick. A backup followed an empty cluster through a ledger of 1.5 million accounts, with archival and request IDs. On four busy cores that was restored in 9.7 s, and equalled a scan.
A node peaked at 894 MiB of its 1 GiB. Its merges may hold 200 MiB, which `node.memory` does not plan for.

### Beside the main job

`bench/job.sh large --rates 330000 --faults none`, with and without `--backup`, in turn on the quiet machine. That is 60% of the rate, on 2 million accounts in 8,000 ranges, for 15 s.
The backup's folder was on the nodes' disk. It was full for the first 8.4 and 9.5 s, and then followed.

| backup | CPU for an op | write p50, p99, p99.9 | p99 of the median second | read p99 | behind, at worst | waited for the host |
| --- | --: | --: | --: | --: | --: | --: |
| no | 43.7 µs | 4.6, 50, 160 ms | 9.6 ms | 9.1 ms | | 25 s |
| yes | 48.7 µs | 3.5, 41, 88 ms | 7.3 ms | 7.8 ms | 3.8 s | 1 s |
| no | 45.0 µs | 3.6, 43, 89 ms | 7.5 ms | 8.2 ms | | 4 s |
| yes | 48.2 µs | 3.9, 43, 95 ms | 7.9 ms | 12.3 ms | 4.1 s | 3 s |

A backup costs about 9% more CPU, and the writes' tail does not show it. But **the main job missed its limits here even without one**, so that target is not shown.
In the scenario `backup`, whose owners are killed and paused, the files were 4.4 s behind at worst.

Two things were wrong at first, on 1,000 small ranges and four busy cores. Each file made its own compressor, and each range got its own file.

| | bytes allocated for an op | the full backup |
| --- | --: | --: |
| no backup | 1,390; 1,730 after a change to the engine | |
| as first written, before that change | 5,590 | 2.2 s |
| with the compressors kept | 2,860 | 2.4 s |
| and many ranges in a file | 2,720 | 0.9 s |

## What the storms found

The simulator's first failures were its own: its nodes did not poll for pins in the new band, and it took a restored backup's open cluster for a salvage's closed one. Neither it nor the scenario has found a wrong file.

Seed 17000000016 once broke R13, with no backup involved but for the long history that pins keep. Three staged files took 38,222 bytes of a budget of 32,768, while the 29,179 that had been received were within it.
Pins were [not the cause](../bugs/bug-staged-tables-outgrew-the-budget.md), and it is fixed.

Two mutants survived at first. The runner mutated the test, but not the `seam` that the test builds, so no mutant in a node's code could be caught by real processes. It now passes its overlay on.

## S3

`minio-go` was chosen over Amazon's SDK, as one module in place of about fifteen. Each file is one conditional request. Credentials come from the environment or a file.
Asking a machine's metadata service for a role is left out: it could not be tested here, and on other machines it makes a missing key a long wait.

Imports use the JSON library that is becoming Go's second. The first replaces bad UTF-8 and lone surrogates in silence, and takes the last of two equal names.
