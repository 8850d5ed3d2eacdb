# Logs for an absent follower

## The problem

At 550,000 ops/s on 8,000 ranges, a node that was away for 5 s needed 141 snapshots, and was ready after 24 s. With `log.max-entries` lifted to
ten million it needed 6, and was ready after 13 s. It still subsumed 84 replicas, and the others' logs held 700 MB for it. Each figure is one run.
The proposal was to keep a range's log for as long as that is smaller than its snapshot, whatever `log.max-entries` says.

## A wrong guess

Those runs seemed to show that the default was too low. They did not use it: the harness in `bench/` set `log.max-entries=1000`, to force snapshots in a short run.
In the 30 s that the node was behind, the whole cluster wrote 4.5 million entries at most, and few ranges can have had the default's 50,000. So most of the gain comes from not setting it.

The default was still short for another shape of data. A full range of 64 MiB holds about 250,000 entries of the ledger's size, so a follower
could be sent a snapshot five times as large as the log that it lacked. And the 1 GiB that was kept for followers lasted only 25 s of the main job.

## The options

None of these was measured by itself.

| option | for | against |
| --- | --- | --- |
| Compare each log's bytes with its snapshot's, whatever the setting says. | It sends the fewest bytes. | A small `log.max-entries` would no longer force a snapshot, which is what the setting promises and what tests use it for. |
| The same, only while the setting is not given. | It keeps the promise. | A setting would have two meanings, and each log would count its bytes. A small range needs a floor as well, since a snapshot costs several syncs however small it is. |
| Lift the default to ten million. | It is what was measured. | One hot range could take all the room, and every other range would then lose its log. |
| **Raise the default to the size of a full range's snapshot, and double the room.** | It adds no mechanism. | A small, hot range replays more than its snapshot would weigh: at 3 µs an entry, under a second. |

## The choice

`log.max-entries` is 250,000 and `log.max-bytes` is 4 GiB, of which half is kept for followers. That is about 50 s of the main job.
A disk under 16 GiB gets a quarter of its size, as before.

Each entry that is kept takes 16 bytes of memory, so 2 GiB of the ledger's entries take about 160 MB. That would be a third of the smallest node.
So unless it is given, `log.max-bytes` is at most twice `node.memory`, which holds those entries to about 8% of it.
