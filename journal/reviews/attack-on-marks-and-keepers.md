# An attack on marks of age, four keepers and two smaller fixes

A second reader, a model that had not written the code, attacked [expiry by marks](../decisions/expiry.md) (f25c05b9), [four keepers](../decisions/farewells.md) (fa35ef2b, d116a059),
removal beside a lost range (b7caba20), [the fix for racing backups](../bugs/race-vouched-for-its-rival.md) (d581d4e6) and [the cursors' size limit](../decisions/cursors.md) (680793e9).

It found no way to delete a key that is younger than its policy. It found three narrow gaps, and all are now fixed: [the first](attack-on-the-name-of-a-stop.md), [the second](../decisions/expiry.md#marks-of-age) and [the third](../bugs/race-vouched-for-its-rival.md#the-second-fix).

## What it found

### 1. The blank counter names a stop only by its count

`Claim.Beside` takes any counter of `(0, Syncs)` for the one that this stop left. The model's mark is the stop's unique name, so it cannot show two that are alike. The code has two other ways to that value:

- `synccounter.File.Store` passes through `(0, count)` whenever the incarnation changes. A start of an image of the stop that is killed between two adjacent stores leaves the mark, on any machine.
- An older image counts on from its own syncs, and may stop cleanly at the very same count in another incarnation.

An old disk then keeps its incarnation:

1. A store stops cleanly with four keepers, and its disk is imaged.
2. It starts at home while keepers 3 and 4 are away, takes tokens 1 and 2, and acknowledges writes.
3. It is killed, and the image is started. That gives up on its keepers, draws a new incarnation, and is killed inside `Store`.
4. The image is put back again, and keepers 3 and 4 return. They have heard of no other incarnation, and grant. Half suffices beside the mark.

The disk lacks the writes of step 2, and counts in full. With three keepers the second half did not exist. It takes two restores of an image, a missing zone, and a kill within one instruction or an exact coincidence of counts.

A throwaway test showed that two claims beside equal counters both get a proof from disjoint halves. The rest was only read.
A remedy is a mark that `Store` never passes through and that names the stop, such as a hash of the tokens in a word of its own. An even number of keepers would then be as safe as the model says.

The counter now has such a word. It holds the incarnation that stopped, and every `Store` clears it first. With the count, that names one stop. The mutant is `stop-known-by-its-count`. [A second reader](attack-on-the-name-of-a-stop.md) could not break it.

### 2. A policy that is dropped and set again can keep its old ages

The manual says that keys which are there when a policy is set count as written then, "so a mistake can be undone". But `Marks.Learn` keeps any mark whose span covers the new policy, and does not see a drop that came between two of its copies.

A throwaway test on `Marks` had a policy of an hour for three hours, dropped it, and set one of a minute. Three seconds later:

| time with no policy | the node that saw the drop | a node that had no fresh copy meanwhile |
| --- | --- | --- |
| 2 s | old keys are due, from the saved record | old keys are due |
| 10 s | none is due | old keys are due |
| 1 h | none is due | old keys are due |

Each such key is truly older than the new policy, so R72 holds. Only the time to undo a mistake is lost, as it is when an expiry is shortened.
The last column needs a node that was paused or cut off throughout, did not restart, and then leads a range of the span or the first range. A remedy is to give an expiry an identity that its marks carry. Otherwise the manual should say so.

### 3. Two manifests of a race still vouch for their rival

A new job judges only the one manifest before the newest. A throwaway test gave a place a shared manifest at 10, the real cluster's at 15, and a drill's at 16 and 17, all readable.
The drill's new job passed `requireAlone`. With only 17, or with a job that had not been stopped, it was refused.

A job has a full round and one of changes at once, so both would have to write before either's failure ends it. That order was not produced on real nodes. The operator must also delete the `fork-` file and keep the drill's manifests, against the manual.
By reading, a restore still refuses while it can read the rival, and gives the drill's data once that is archived. The bug's entry does not list this case.

## What was tried, and held

| attack | why it fails | how |
| --- | --- | --- |
| Restore keys with old timestamps | With a policy of 15 s, the key went 18.3 s and 18.2 s after the restore. | run |
| Set the policy on the new cluster, let its marks come due, and then restore | The restore ends them. The key went after 17.8 s. | run |
| Restore a second time into a cluster that expiry has emptied | `Restored` would not change, and the marks would stay due. But the restore is refused, for the same files or others. **The marks rely on that refusal.** | run |
| Make a mark during a load, or on a standby | A loading range answers no read. A standby is polled for, and has no tracks until it has opened. | read |
| Overlap policies, widen one or join two | They never overlap, and a mark passes only to a span that it covers. | read |
| Learn an older copy after a newer one, or save late | A mark stays true, and each change of `Restored` drops them all. | read |
| Reopen the store, so that the time witnessed starts again | A lower reading drops the marks. A higher one counts less time than has passed. | read |
| Lose a range of the span | No new mark is made, and the old ones cover only earlier writes. | read |
| Step a wall clock, or speed one monotonic clock | Ages go by time that two machines have seen, less `Overrun`. The wall clocks can only add a delay. | read |
| Set an expiry beside 0.3 | It is refused below version 4, and without one no record is written. Backups leave the record out. | read |
| Take half at home and the rest elsewhere, or after a reboot | Only a start beside the mark may do with half. A counter that is running, blank or of another count gave no proof. | run, on `Claim` |
| Copy the counter, or use it between the look and the proof | A copy is blanked, and `handOver` looks again under the lock. | read |
| Keep one, or three, keepers at home | Home adds only half a vote. | read |
| Remove a node that holds a replica of the silent range | Its own answer or the hints name the range, and a node that does not answer is excused nothing. | read |
| End a cursor that has been made again or has moved | `end` requires the record that was weighed. | read |

## Smaller things, only read

- `Excuse` skips a replica that is not initialized. If the hints are stale too, a node can be retired as a learner of the silent range. That has no vote yet, and no way to a lost write was found.
- `MayLeave` no longer sees how many replicas an excused range wants.
- A cursor is charged with all of a range's history, including what `history.keep` keeps anyway. With a small `cursor.max-bytes` or a nearly full disk, one that is barely behind can end though that frees little.
- A new job whose place has only one manifest in the last three days now lists the whole place.

## What was run

The tests of `kv/system`, `ops/expiry`, `membership/farewell`, `membership/inquiry`, `serve/cursorapi` and the model of ages pass. The throwaway tests are not kept. The restores used two clusters of one node, and one key.

Nothing ran under load, with faults, with wrong clocks or beside 0.3. The simulator, the chaos scenarios and the farewells' model were not run, and that model has still not been searched with four keepers.
R70's promise of idle ranges, on which a mark rests, was taken as given.

## After the fix

The fix came after the twenty-fourth check of the promises. Its author then played that check's runs of clean stops again on 7e6e0be2, once each, and all passed: `second-failure` (seed 592901341), `rolling` (92271326) and the replay `clean-stops` (893701772).
None of them is aimed at the gap.
