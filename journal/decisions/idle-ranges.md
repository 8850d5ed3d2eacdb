# Closing idle ranges with a store's floor

A store promises one timestamp, its *floor*, for all its ranges. An idle range is then closed by a majority's answers, with no entry in its log.
No range has a dormant state, so there is nothing to wake. The rule is R70, and the model is `internal/testing/model/floors`.

## The problem

R1 lets only an entry raise a closed timestamp. So a feed, a following backup, a pin or a wide scan logged one in every range, in every round.
At 80,000 nearly empty ranges on three nodes, an idle following backup took 1.3 cores a node, and a pin took 5.3 s. Most of a ledger's ranges are old journal that nobody writes.

## The options

Only the last was modelled and built. The others lost by argument.

| option | why not |
| --- | --- |
| A range logs that it is dormant, and enters a replicated list before its next write. | A first write waits for two more commits. While the list's range is lost, no dormant range can be written. Splits and merges must keep the list too. |
| A leader announces closed timestamps under a lease. | The answer would depend on clocks. |
| A majority promises to refuse appends at or below T. | This was my first idea. A store that promised must still take a committed entry from a majority that did not. A refused entry would also block the log behind it. |
| **A floor binds what leaders propose, and votes carry it.** | Chosen. It is R2 for a whole store. Followers refuse nothing, and the first range has no part in it. |

## The rules

1. **The promise.** Asked to close T, a store raises its floor to T, syncs it, and lets each worker end its round. Only then does it read its rows. It refuses a T that is ahead of the clock's limit.
2. **Entries.** A leader dates each entry of writes above its store's floor. Before any change it logs an empty entry that closes the floor, unless the range has done so.
   So a Freeze hands the promise to the left range, and a change of members or a record of an incarnation hands it to voters that never gave it. A lock's holder still writes just above its grant (R28).
3. **Votes.** A vote carries the voter's floor, and raises that of the candidate's store in memory. A leader that restarts needs new votes, so that need not be synced.
4. **Rows.** A voter's row is its range's ID, generation, term and recorded incarnations. It gives one only once its own incarnation is recorded, and not while the voters are changing.
   A leader also says whether the range is *idle*: it has applied its whole log, has no lock, is not frozen, and has written nothing since the time that the reader names.
5. **Closing.** A range is closed at T if a majority of its voters give the same row for T, and its leader is among them and calls it idle. The answers may come in any order.

Every other range is read as before. The rules hold because every later leader needs a vote from the majority that answered. That voter had not yet seen the later term, so its vote carries T.

Nobody reads a closed range at T: the reader knows that it has no changes. A later read at T, as at a pin, has the leader log an entry as it always did. So the gate did not change.
A range whose read would have said more is never idle. That is one in doubt, one that has had a wrong replica, one that is being restored, and one that has collected the period's history.

## A disk that goes back

A store that returns with an old disk has forgotten its floor. R19 does not cover that by itself, and the model found two ways to lose a change:

- B promises, and returns with an old disk. The range records B's new incarnation, and B then elects C, which never promised. So the record must carry the floor, which is rule 2.
- B promises, returns and is recorded, and only then does the leader answer. The record came before the leader had a floor. So the two must name the same incarnations, which is rule 4.

The floor is kept in the log, as the term of range 0, and not in the engine. The sync counter follows only the log, so a folder that was rolled back under a running kernel would otherwise pass for current.
It also shares a sync with the writes, where a sync of the engine would pack every lock.

## How the rows travel

| option | verdict |
| --- | --- |
| Each answer lists the rows that changed since the reader's cursor. | It was modelled, in "feed_test.go" of the model until "kv: close a timestamp in idle ranges by a floor for each store". Every reader would keep three rows for each range, and each store a list of changes. |
| Each store names runs of quiet ranges, with no terms or IDs. | Wrong. A store that is behind a merge would vouch for keys whose new range has a later term there. |
| Stretches are cut at busy ranges, and carry a digest. | A follower applies late, so it would cut otherwise than its leader. The stretch is then read, which logs entries, which keeps it busy. |
| **Stretches are cut by a hash of each range, and leaders list the exceptions.** | Chosen. Neither side keeps anything. An election or a split costs about 128 reads in one round. |

A store still looks at each of its replicas for an answer. That took 400 ns for each, all of it waiting for memory, and about 350 once bounds were compared by their hashes. So a feed's interval grows with the idle ranges of the largest store.

A span of fewer than 8 ranges is read. A scan asks only from 256 ranges on, since it waits for two syncs. It asks twice, as R23 visits twice.

## Measured

Three nodes shared three cores of a crowded machine. The ranges were nearly empty. These are single runs, and the figures before are those of 0ef29376.

| 80,000 ranges | before | after |
| --- | --- | --- |
| `seam pin create` | failed; 5.3 s on 12 cores | 0.06 to 0.09 s |
| a feed of everything: a node's work for it, in cores | 0.67 | 0.045, and 0.008 in the reader |
| a following backup: the same | 0.39 | 0.012 |
| that backup's lag | 90 s | 2.7 s |

With 8,000 ranges a pin took 0.03 to 0.18 s, a feed about 0.02 of a core, and the backup lagged by 0.9 s.
The work is what the profiles show under the answers. A feed beside the main job was not measured again. A full backup still reads every range, and took 24 s. [A million ranges](a-million-ranges.md) has the scans, and a node's own idle cost.

## What the search found

With every guard, nothing goes wrong. Each of 21 planted mistakes is caught. The default search takes about 15 s of CPU, and `-long` adds larger cases.
It has three stores, and any order of appends, applies and answers. Its cases have writes, a lock, elections, a restart, an old disk, a split and a merge, two or three at a time.

A frozen range looks like the idlest of all, but its keys may already be written in its neighbor, whose leader never promised. Three of the mistakes are of that kind.

The simulator's seeds from 70,000,000,000 ask for floors 450 ms ahead of the clock, so that any write which ignored one would fall beneath it. Their feeds and scans skip what is idle, and each idle span is read afterwards.
Storms leave few ranges idle, so each guard also has a script in `sim/scenario/idle_test.go`.

## Changes of members, and old disks

A second model has one range on up to five stores. Its voters change through joint configurations, and each vote and acknowledgement is a step that names an incarnation.
A store reboots, or goes back to any earlier part of its log and loses its floor. Quorums are counted as in package quorum, and the search also fails if a committed entry is lost.

**It found no fault in R70.** Each of 11 planted mistakes is caught, and three of those are new: a change that does not log the floor, rows of two generations, and a learner's row.

| case, each with a write and an election | states |
| --- | --: |
| a follower is replaced; the leader is | 246,000; 213,000 |
| a voter is dropped and returns | 92,000 |
| three voters become five; five become three | 1.1; 2.9 million |
| two disks go back in turn | 222,000 |
| a power cut, with one old disk | 2.9 million |
| one of five goes back | 4.6 million |
| a drop, beside two old disks in turn | 13.6 million |
| the outgoing leader goes back; the outgoing follower; the incoming voter | 2.6; 16.8; 12.2 million |

The first version let a disk go back once the last was *recorded*. With three old disks that lost a committed write, with no floor involved: a candidate kept the votes of two stores that had forgotten.
R19 allows for one forgetful store at a time, and a store is forgetful until it has *applied* its record. The model now says so.

It also had a step for each entry that a follower applied, which made ten times the states. A follower now applies only when it answers or stands.

## What is not modelled

- **Raft's details.** An append brings the leader's whole log. There are no snapshots, thaws, restores, gone stores or copies that run beside their originals.
- **Two old disks at once.** If both that promised go back, the floor is lost, as acknowledged writes would be.
- **A change of members together with a split or a merge.** Each has its own model. A joint range does neither (R20).
- **Digests.** Two stretches that differ pass for the same with odds of 2^-64.

An idle range that has lost its leader needs one election. A lost range still stops a feed that covers it.
