# The system keyspace

## The problem

Changing a setting took a restart of every node, and nothing showed that nodes differed. A mistaken `del-range` left no trace. Both need
a little replicated state that belongs to the cluster. But users may already have stored any key of 1 to 4,096 bytes, and
scripts count on ranges that tile the keyspace, and on an emptied cluster merging down to one range.

## Where the records go

Only the last option was built. The others were judged by reading the code that they would touch.

| option | against it |
| --- | --- |
| Keys behind 4,097 bytes of `0xff`, in a range of their own | Every open end must stop there, in each API, in `range list`, `status` and `check`. One missed place shows or deletes them. Each key and two descriptors carry 4 KiB. An old cluster needs a split first. |
| A Raft group with no span | The directory, the store's index and R6 and R7 all find a range by its start key. Each would need a case for this one, and founding it in an old cluster needs a protocol of its own. |
| One value under the empty key, which users cannot write | Scans and span deletes that start at the empty key must skip it, and each change leaves a whole old version. |
| **Records in the first range's `RangeState`** | Each change saves them all, so they must stay small. They share that range's log and replicas. |

The first range already keeps the counter of range IDs there, since no merge removes it. Snapshots, restarts, consistency checks and salvage all carry
a `RangeState`, and no path for keys can see one. An old cluster has an empty list, so it needs no step. No transcript of the simulator changed. The
records get five replicas when the first range does.

The price is the bound of 256 KiB. That has room for jobs and policies, but not for leases or a long audit trail. Those would need keys.

Applying an update knows only keys, expected values and trimming. What records mean is decided on the node that asks, so a new kind changes nothing in the log's format.
The leader answers once the update would change nothing, so it keeps no table of calls, and a retry is harmless. The caller tells success by its own audit entry in the answer.

## Polling

Messages between stores would have made every store a peer of the first range's voters, with ten heartbeats a second each. Gossip cannot show that a copy is current,
which refusing an old read needs ([pins](pins.md)). So the node's own client polls, and the period grows so that the leader gets about 200 polls a second at most. That was not run at 1,000 nodes.

Three idle nodes on a shared machine, 15 s for each figure, in turn:

| polls a second | ms of processor for each node and second |
| --- | --- |
| 1 | 12.0, 13.8 |
| 4 | 12.9, 14.0 |

So a poll costs 0.1 to 0.3 ms, which is less than the noise. `seam config set` takes 19 ms, and `seam audit` 28 ms for 714 entries, with the start of the process.

A node with a stale copy might not know that `request.keep` was raised. So it forgets no request IDs until it has a fresh one.

## Auditing span deletes

A span delete reaches the cluster as one piece for each range. With an entry for each, one delete of 8,000 ranges would flush the whole trail. Recording only a piece
marked as the first would let a caller avoid the trail. So each piece may name the whole, and is believed only if that covers it. The entry's key is a hash of the caller, the whole span and the minute, so the nodes'
entries fall together. Records are kept in the order of their creation, and trimming needs no clock in the key.

A node that deletes for an etcd client passes on that client's name. Only a node's certificate may do so.
