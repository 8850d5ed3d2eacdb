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

The first format numbered its manifests. That made two owners of a job compete for a number, and a list of the covered times had to read every manifest: 35,000 for a day of following.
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

## S3

`minio-go` was chosen over Amazon's SDK, as one module in place of about fifteen. Each file is one conditional request. Credentials come from the environment or a file.
Asking a machine's metadata service for a role is left out: it could not be tested here, and on other machines it makes a missing key a long wait.

Imports use the JSON library that is becoming Go's second. The first replaces bad UTF-8 and lone surrogates in silence, and takes the last of two equal names.
