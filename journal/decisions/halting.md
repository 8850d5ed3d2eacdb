# An entry that cannot be applied halts its replica

A replica that meets a log entry it does not understand stops, alone. It keeps its data and its log, says why, and is to its range as if its node were down.
It never skips the entry, and the node's other ranges go on.

## The problem

There were three answers, by accident. A kind of change or of write that was not known did nothing, so replicas of two versions would have
differed in silence. An undecodable change was left unacknowledged for ever, with no word. Undecodable writes, or a merge whose right half was not frozen,
stopped the whole node at every start. This was found by reading, not by a failure.

## Options

- **Stop the node.** One entry in one range would stop all three of its nodes, and with them thousands of ranges.
- **Treat it as a damaged disk.** The store would be set aside and refilled, and meet the entry again. Three stores could discard their data at once.
- **Go on voting and logging, and only stop applying.** The range would keep its margin. But an unknown change may alter who votes, or ask for
  more than logging, as a merge's Commit does (R8). Acknowledging it would be a promise about something that the replica has not understood.
- **Halt the replica.** This was built. Every other part already copes with a replica that does not answer, so it needs no new state of the lifecycle.

## How

An entry is checked whole before any of it is applied, so the worker's batch never holds half of it. A change must have exactly one part, and no
field or enum value that is not known, at any depth. It is checked on arrival, and so is never acknowledged. Writes are checked when they are committed, since
decoding them twice would cost every write. A snapshot with unknown fields in its header is refused, or it would be a way to skip the entry.

Nothing on disk marks the replica. After a restart it meets the entry again, and applies it if the node was upgraded.
A halted leader's followers elect another as soon as a client asks them the way, after their usual second of probing.

`TestReplicaHaltsAtAnEntryThatItCannotApply` swaps in eleven kinds of strange entry, and restarts the store after each.

## What remains

- A stored version that makes no sense is found halfway through an entry, and [halts the replica by way of reopening the store](../bugs/f41-senseless-version.md).
- A halted replica is [replaced with its whole store](../bugs/bug-nonsense-needed-an-operator.md), and only once.
- The random storms do not plant such entries.
