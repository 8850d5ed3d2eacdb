# A snapshot of a left half cleared the last copy of the right

## How it showed

C was cut off while its range split, and the right half then lost its other two disks. When C returned, the left half sent it a snapshot, which cleared
all of C's old replica (R16). `seam range recover` could only start the right half empty, though C's disk had held it a moment before.

## The cause

A snapshot, or the descriptor that has a replica collected, proves something only of its own keys. Both cleared the replica's whole span.

## The fix

Before keys beyond the proof are cleared, the store looks for a newer descriptor of each. If that does not count this store as a voter, the range has its own three copies. If it does,
another of its voters must be answering this store's heartbeats. Otherwise the replica waits a second for that news, and then saves those keys in a file, a **remnant**. The snapshot or the collection
goes ahead once the file is durable. Silence therefore only causes a copy.

A recovery lists the remnants, and rebuilds a span from the latest if no replica of it is left. The plan shows its time and says what it is. The file has a running checksum, and a damaged one is refused.
It is deleted like the copy of a diverged replica, after a day and once the ranges have confirmed three good replicas.

| other options | why not |
| --- | --- |
| Refuse the snapshot until the right half is back | The left half may need this replica for its own majority. |
| Leave the keys in the engine, as a replica with no range | It would be in the way of every snapshot that does not cover its first key (R15). |
| Always save them | A node that returns after a burst of splits would write out most of its data. |

## Tests

The script `last_copy_of_a_right_half` has the snapshot, the collection, and the usual case in which nothing is saved. `TestDamagedRemnantIsRefused` covers the file.

## What it cost, and what is left

- A snapshot is refused for a second, plus the time to write the file, when no other voter of the right half answers. On a nearly full disk it is refused until one does, or there is room.
- A remnant has what the replica had applied, less the history. It lacks what was only logged.
- If the other voters are lost after the keys were cleared, and before this store has the right half's snapshot, nothing is left. The range then had two copies, and lost both.
- The copies in `store/diverged` have three more fields for each key, and `Inspect` and `Rebuild` have fields for remnants.

## A second reader

It was read against holds, reserved adds, a replica that goes on applying after it was saved, and a damaged file, and nothing was found. A remnant's time allows for its holds. Any replica is preferred to a remnant, even an older one,
which can lose more than need be, but shows its own time. The second script was reworked soon after it was written, and still has the collection, the file and the value.

A later review attacked it with scripts, and found [four more ways to lose data](bug-remnant-was-not-enough.md).
