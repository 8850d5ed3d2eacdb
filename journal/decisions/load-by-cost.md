# Load is counted by cost

## The problem

Twenty ranges of an outbox were emptied, while 150 scans a second looked for its next message. Each scan made two or three requests of every range, so all stayed above `range.cold-load`, and none ever merged.
The merge would have saved nearly all of that work. The same count made 1,000 reads of 1 MiB look like 1,000 reads of a balance, to splits and to the balance of nodes.

## The options

These were weighed by argument.

| option | verdict |
| --- | --- |
| Measure each range's processor time. | It is the true cost, but the simulator could not repeat it, and the settings would depend on the machine. An empty scan costs more than a small read, so the outbox would still not merge. |
| Let an empty range merge whatever its load. | Ranges with one key each have the same fault. A range that many reads miss in would merge and split again. |
| Count no scan that finds nothing. | Many small scans that miss inside one range are work that a split does divide. |
| **Count the work that stays with the keys, wherever the bounds are.** | Chosen. |

A small request counts as one, so the settings keep their meaning for the ledger. Each 4 KiB read or written counts as one more, and so do each 16 keys of a scan. Those two figures are estimates, from about 10 µs for a small request.
A scan's fixed cost counts in the ranges where it begins and ends, and not in those that it passes through. The steps that only fix a scan's timestamp count for nothing, like a feed's.

**Bytes count only as far as they last for two samples in a row.** Otherwise one `seam check`, or archival's scan of a span, would make each range busy for eight times `range.merge-after`, and would move leaders.
Requests still count at once, so a range that was busy for a single second is remembered through a dip as before.

## The result

The outbox's 22 ranges became 3 within 14 s of the delete, with the polls going on. `TestRangesMergeThoughScansPassThroughThem` and `TestRangeWithFewLargeRequestsSplitsByLoad` show both sides.

## What is left

- A small write counts as a small read does, though it costs its leader about twice as much.
- Deleted keys that a scan passes over are not counted.
