# An attack on reused memory, runs and deferred failovers

A second reading of the speed work from 9140bf3d to 88289dba, by someone who had not written it, with tests aimed at each doubt.
It found no lost data and no wrong answer. It found one fault: [a flush that cut a table with a bad page stopped the store](../bugs/bug-cut-beside-a-bad-page.md#when-flushes-began-to-cut).

## Doubts that reading settled

| doubt | why it does not hold |
| --- | --- |
| A change, or a lock, points into an entry whose buffer is used again. | Changes are decoded by copying. Any write that is not plain sets `pointsIntoLog`, and lookahead's early decoding is repeated when the entry is applied. |
| A follower keeps bytes of a plain write on a path where a leader would not release the arena, such as a decline. | Records, the batch and the meter's samples all copy. A fetch gets a clone. |
| An append for a slow follower waits in the outbox while its entries are applied. | A frame copies them at once, and a probe is cloned. `Unapplied` clones too. |
| A buffer is taken back twice, or is not `copyOf`'s. | `Reuse` and `Release` stop at the same entry, and only `Append` fills the cache. |
| An arena or a proposal is released while its answer waits in a round's replies. | Both are released after `RespondAll`, and a proposal joins the list only after its last call. |
| A spent call of the client is still reached by a hedge. | A hedge finds it only through the connection's table, which it has left. |
| A stripe's count hides another's pin. | No stripe is ever negative, since a pin is given up on its own stripe. |
| A lock that waits beside a record overtakes the deletion of its replica, or a snapshot. | Both change the record's key, which ends the track and stores what waited first. |
| A deletion cancels the wrong change to a fleeting key. | A machine never gives out a name twice, and a new machine has a new track. |
| A cut between two versions of a key lets a lookup read the half that has been compacted. | Lookups hold a cut table to whole stored keys, at both ends. |
| A cancelled snapshot stages a chunk that came early. | `end` drops that, and no chunk is taken unless one is owed. |
| A 0.3 neighbor echoes `Cursor.compares`, and is then asked for sums. | The flag is cleared before the cursor is sent back. |
| Shelves of 512 KiB outgrow their three bits of a file's number. | They take the last value, 7. Larger ones would not fit. |

## What ran

| | result |
| --- | --- |
| A bad page in a table that a run cuts | 2 of the last 16 pages stopped the engine. Fixed. |
| `TestSpansWithRunsMatchTheirModels`, which is new: the engine's storm with runs, seeds 0 to 19 | All passed. The storm had no runs before. Seeds 0 to 3 had up to 22 cut tables at once, and cancelled compactions. |
| The new band from 84,000,000,000: 120 seeds, and 24 at the oldest version | All passed. The slowest recovery of the 120 took 19.8 s. |
| 24 seeds with a bad disk, after the fix | All passed. |
| The four fuzzers that compare one-pass decoders with protobuf's, for 10 to 12 s each | No difference, in 21,000 to 89,000 inputs each. |

## Not tried

Runs on a full disk; Reclaim's new judging, other than in the storm; sums against a real node of 0.3; a test aimed at a cancel with a chunk in flight; and any of this on real processes.
