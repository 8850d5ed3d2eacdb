# Closing idle ranges with a store's floor

**This is not built yet.** There is only a model, `internal/testing/model/floors`, and no cost below was measured for the new design.

A store promises one timestamp, its *floor*, for all its ranges. An idle range is then closed by a majority's answers, with no entry in its log.
No range has a dormant state, so there is nothing to wake.

## The problem

R1 lets only an entry raise a closed timestamp. So a feed, a following backup or a pin logs one in every range, in every round.
At 80,000 nearly empty ranges on three nodes, an idle following backup took 1.3 cores a node, and a pin took 5.3 s. Most of a ledger's ranges are old journal that nobody writes.

## The options

Only the last was modelled. The others lost by argument.

| option | why not |
| --- | --- |
| A range logs that it is dormant, and enters a replicated list before its next write. | A first write waits for two more commits. While the list's range is lost, no dormant range can be written. Splits and merges must keep the list too. |
| A leader announces closed timestamps under a lease. | The answer would depend on clocks. |
| A majority promises to refuse appends at or below T. | This was my first idea. A store that promised must still take a committed entry from a majority that did not. A refused entry would also block the log behind it. |
| **A floor binds what leaders propose, and votes carry it.** | Chosen. It is R2 for a whole store. Followers refuse nothing, and the first range has no part in it. |

## The rules

1. **The promise.** Asked to close T, a store raises its floor to T and syncs it. Only then does it read its rows. The answer names T, and counts for no later time.
2. **Entries.** Every entry that a leader proposes raises the range's closed timestamp to at least its store's floor. Writes and grants fall above that.
   This includes Freeze, so a merge inherits the right range's promise by taking the larger closed timestamp. A lock's holder still writes just above its grant (R28).
3. **Votes.** A vote carries the voter's floor. A new leader's first entry closes the largest floor among its votes and its own. Its store's floor does not rise.
4. **Rows.** A row gives a replica's term. A leader's row may also call the range *idle*, and then gives its applied index, descriptor and closed timestamp.
   Idle means that it has applied its whole log, that the log ends in its own term, and that the range has no lock and is not frozen.
5. **Closing.** A range is closed at T if its leader's row is idle, and a majority of that descriptor's voters, with the leader, answered for T with no later term.
   The answers may come in any order. A store without the replica does not count, since a merge may have destroyed it. Only the row's own bounds are closed.
6. **Reading.** A replica that has applied the row's index is exact up to T, for the keys that it still holds (R4). So the read must bring that index to the gate.
7. **Feeds.** A round skips a closed range if its row's closed timestamp is no later than the checkpoint. Otherwise it asks for the changes, as in R41.
   An unchanged row is not enough, because a write may be dated after the round that first listed it.
8. **Sending only what changed.** An answer lists the rows that changed since the reader's cursor, which is a boot and a sequence. Another boot's cursor gets every row.
   The reader takes such an answer only while its cursor is that answer's base.

A range that is not idle is closed as today. The rules hold because every later leader needs a vote from the majority that answered. That voter had not yet seen the later term, so its vote carries T.

## What the search found

With every guard, nothing goes wrong. Each of 21 planted mistakes is caught. The default search takes about 11 s of CPU, and `-long` adds the last three rows.
Where there are two ranges, each is closed in a search of its own, and the counts are added.

| events, with any order of appends, applies and answers | states |
| --- | --- |
| a write, an election and a restart | 86,237 |
| a write and two elections | 729,036 |
| a lock and an election | 114,491 |
| a write, a split and an election | 534,336 |
| a write and a merge | 73,652 |
| the same, with a deposed leader in the right range | 451,302 |
| a lock and a merge | 164,746 |
| the feed: three writes, three answers, and two restarts of the store or reader | 1,451,897 |
| a write, a lock and an election | 2,079,145 |
| a lock, a split and an election | 868,218 |
| a write, a merge and an election | 12,814,856 |

A frozen range looks like the idlest of all, but its keys may already be written in its neighbor, whose leader never promised. Three of the mistakes are of that kind.

## What is not modelled

- **Changes of members, and five voters.** Such a change is an entry, so by rule 2 it should carry the floor to new voters. Joint majorities must both answer.
- **An old or empty disk forgets its floor.** It must not vote until it has applied an entry that was proposed after its return, by a leader that inherited the floor. Add floors to `model/recovery` to see whether R19 gives that. Do this first.
- **Raft's details.** An election is one step, and an append brings the leader's whole log. There are no snapshots, thaws or restores. Only the answers are late or repeated.
- **The two models together.** The feed's has one store, whose rows are true, and no splits. The reader must check that its closed rows cover its whole span.
- **Pins and collection.** R38 should not change, since a pin only holds the GC limit. A pin or a feed from now must still begin above every range's closed timestamp, which the rows give.
- **Clocks.** Every entry takes the earliest time that it may, so no answer needs one.

## For the builder

- Raising the floor and reading the rows must be ordered with each worker's proposals and votes. An entry that is dated but not yet in the log makes its range busy.
- One request now moves the timestamps of a whole store. Refuse a T that is ahead of the cluster's clock.
- Older releases send no floor with a vote, so this needs a new cluster version.
- A round costs each store a sync and its changed rows. The reader should group idle ranges by their leader and voters, or its own work will still grow with their number.
- An idle range that has lost its leader needs one election and one entry. A lost range still stops a feed that covers it.
