# Can a client's write stop all three replicas?

A write is evaluated when it is applied, on every replica and again after a restart. So one that cannot be applied would stop three nodes, and
keep them stopped. No test had met one. I went through each way in which applying can fail, and attacked a real cluster where reading left a doubt.

| way | found |
| --- | --- |
| It does not decode. | The door and the followers use the same generated decoder, and the leader encodes what it decoded. Nesting is bounded before decoding. |
| It has unknown fields. | **They went into the log,** 7 MiB of them past every limit on a write's size. A later version might give one a meaning, and its replicas would then differ. They are now refused. |
| Evaluation fails, or panics. | Its only errors are the disk's; a refusal is an answer. `FuzzSubmit` sends any batch, range operations included, to three whole stores: 296,000 runs in 90 s found nothing. |
| Its timestamp overflows. | A birth or a read may be only so far ahead of the clock. |
| It is small, and its work is large. | **Yes.** |

## Small writes of large values

A `TOUCH` (etcd's `ignore_value`) stores the present value again. A write that wants the previous value and leaves a record stores it too, and an
`ADD` parses it. Each is some 30 bytes in the log, and every limit on the way counted those.

One key held 1.5 MiB, and three nodes had `node.memory=512MiB`. One run each, on three cores:

| sent at once | before: most memory | until a write worked again | now |
| --- | --- | --- | --- |
| 1,000 touches | 5.7 GB on each node | 24 s | 270 MB; 1.1 s |
| 1,000 that want the previous value, with request IDs | 5.9-7.5 GB | 40 s | 260 MB; 1.1 s |
| 2,000 adds | 0.2 GB | 9 s | 180 MB; 1.0 s |
| 1,500 of etcd's puts with `ignore_value` | 2.9-6.4 GB | 47 s | 310 MB; 3.2 s |
| 10,000 touches | not tried | | 260 MB; 1.2 s |

With less memory than that the nodes would have been killed, and again at each start. Three times as many would pass the 4 GiB that Pebble allows a batch.
I did not try either on a shared machine.

Three cures were considered, and only the last was built.

1. **Count each such write as the largest value** when it is admitted. That slows every transaction on small values, for the sake of a rare one.
2. **Have the leader look the value up first.** That is a second read for each, and a write that is still in flight can make the value large.
3. **Count as it is applied.** The bytes of stored values that a write handles are the same on every replica. Past 4 MiB, an entry skips the rest of its
   writes, as it does those that a split has taken away. The leader proposes them again, and refuses them as overload after a second. A round also takes no more of that range's
   entries, and commits its batch once it is large. Small values pay one addition.

The 4 MiB is now part of what an entry means, and cannot change without a new format of entry.

## Why not stop only the range?

What is left is a bug, or bad memory. Halting only that range would spare the store's others, but I do not think that it can be made safe simply.

- The worker's batch holds half of the entry, beside other ranges' changes. After a panic, so may the engine's cache.
- A halted replica holds its log, which the whole store shares and which is bounded. It holds its keys too, against its neighbors' merges and snapshots (R7, R9).
- It would be a new state of the lifecycle, with a transition to and from most others, that no storm reaches unless a bug is planted.
- If the cause is one machine's memory, stopping that node is the right answer.

So the node exited and touched nothing, until [a way round these](../bugs/f41-senseless-version.md) was found. An entry that can be seen to be wrong *before* any of it is applied is another matter: [only its replica halts](halting.md).
