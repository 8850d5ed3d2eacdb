# The design in detail

[The architecture](../../docs/architecture.md) states each rule briefly. These are the finer points, thresholds and reasons that the guides gave until [the manual was rewritten](the-manual.md).
They describe the code at 317f6aee, and use the words of its comments.

## Threads

A store has a few **workers**, and each replica belongs to one. A worker runs in rounds: it takes everything that has
arrived, and ends with one write to the log, one batch to the engine and one [frame](frames.md) to each peer. Batches therefore grow
with load, and a busy worker keeps the pace of the log's syncs. No range has a goroutine, a connection, a lock or an fsync of
its own. The engine only copies a batch into a buffer and its cache, and turns the buffer into tables in the background.

A worker is woken only for what somebody waits for. The end of its own sync, and an acknowledgement, are otherwise left for its next round.
All the workers' acknowledgements of one sync leave together.

A round handles at most 48 timers and 96 bulk tasks, and reads at most 96 old entries for followers that were away, so that
requests are not kept waiting. Among thousands of ranges, a replica is seldom in the processor's cache when its turn comes. So
workers and readers take their inputs 16 at a time, and **prefetch** those replicas together.

On a busy worker a follower applies plain writes up to 100 ms late, several at a time, unless a read, a change or an election waits for them (`store/late.go`).
Followers that have much to apply take turns, about 256 entries to a round. A store that is catching up gets leaders only from one that is slower ([coming-back.md](coming-back.md)).

Whatever involves two replicas (applying a split or a merge, beginning to install a snapshot, collecting a replica) runs
**exclusively**, between rounds, and never waits for a sync. That takes microseconds, or some milliseconds to clear a
replica's data. There is no lock order to get wrong.

Reads of one key skip the workers: they pass the gate on the goroutine that received them. That is a connection's reader,
for the etcd API too, and it hands the store all that one read of the socket brought.

A plain read or write makes no garbage on its way. It is decoded into a **room**, which belongs to the reader and then to the store. The
answer is encoded at once, and the room is wiped and used again. A request that is refused leaves its room to the collector.

An idle range is **quiescent**: it exchanges no Raft heartbeats, and its leader reconciles it only every few seconds.
Stores exchange one heartbeat for all the ranges that they share, and a follower trusts its
leader while the leader's store is healthy. A store is healthy if it has lately echoed our own clock back to us, which
proves both directions of the link, and does not report its disk as stalled. A refused connection ends that at once, and silence in about 0.6 s.
Stores that share no range **rest** 1.5 s after their last message: they send no heartbeats until one needs the other. Idle timers ring at
round tenths of a second, so that a node wakes once for all of them and for its peers' heartbeats.
While either store is short of CPU, the timeouts stretch by up to 3 s, since elections would only add to the work.
Nor does a slow disk run out any timer: elections, transfers, merges, locks and the wait for a write all stretch with the time that syncs take.
Stores tell each other that time (`peers/disk.go`). A leader whose disk has stalled is deposed only by a majority whose disks are three times quicker than
the stall has lasted, and no leader is moved for balance to a disk that takes 200 ms over a sync, unless that is three times quicker than its own.

A store that is alive may still be slow. Three times a second each compares its waits for the network, the disk and a processor with those
of the peers that it works with (`peers/slow.go`). One that is much slower is **avoided**: it hands over its leaders and takes no new ones, but keeps its
replicas, since a majority does not wait for it. Clients time the nodes too. They send follower reads past a slow one, and **hedge** an overdue read by asking a second replica.
A leader commits only what its own disk has, so a current read never waits for a sync.

Two stores each dial the other, and both write on one of the two connections, so that TCP's acknowledgements ride on the answers.
A store still writes to a peer only while it can dial it. It dials anew every 150 ms while TCP gets no answer, and ever less often, down to every 3 s, while only the hello is late.

If the link between two stores is cut, their batches go **through a third**, and nothing above `peers` can tell. A node's own
client, which serves the etcd API, follows by a tunnel through the same store. A store that its peers cannot use even so is
silent, and then dead, whatever gossip says.

## Writes and time

Timestamps come from the **cluster's clock** (`peers/vote.go`), which shows only a time that two machines have reached, each by its own clocks.
It is the median of the machines' wall clocks. Of two that disagree, the later counts only as far as the other has kept time. A store that has heard no other machine
for a second is **unsure** of the time. Its clock then stands still, so it is always safe to log; and the store takes no write, calls no timestamp recent or in the future, and tells
no client the time. Only a machine that serves a range by itself goes by its own clocks. No caller can raise a range more than half a second past the cluster's clock,
and the clock is never more than half a second behind a committed timestamp, so any range can be read at any other's time.
History and request IDs age only by time that two machines' monotonic clocks have seen pass (`peers/age.go`).
[clocks.md](clocks.md) has the reasons. Timestamps are [rounded up](round-timestamps.md), so that a double holds them.

A replica that meets an entry it cannot apply **halts** (`raftgroup/phase.go`): it keeps its data, and takes no more part in its range.
If it finds that out halfway, from stored data that makes no sense, its store is first opened again, which drops what was half done.

## The lifecycle and the gate

- **R6. Generations and tombstones.** A range's start key never changes. Range and replica IDs are never reused, and a
  durable **replica tombstone** outlives each replica. A range's generation rises with every split, merge, thaw and change of
  members, so of two descriptors that overlap, the one with the higher generation is newer. A structural change names the
  generation that it expects. The first range counts out range IDs only while it has every member that it ever had, each in its store's first
  incarnation. After that its log may have gone back unseen, so each process that leads it shifts the count by a random number between 2⁴⁹ and 2⁵³.
- **R7. One holder for a key.** On a store, a key has at most one holder, and changes hands in one step. A replica is collected only on a
  committed descriptor that covers its start key, is newer, and lists neither it nor (if it is another range's) this store.

## Splitting

A split by size waits up to 600 ms for a snapshot that a voter is about to get. Otherwise that voter would lack the new right half, and might never catch up with a range that keeps splitting.

## Snapshots

The sender streams from a pinned view and writes no files. Its offer names the most that it will send. The receiver reserves
that much of `snapshot.max-staged-bytes` and of its disk first, and refuses if its engine is behind with compactions. A
snapshot that does not fit in the budget waits in line, and no later one overtakes it. One that is larger than the whole
budget is let in alone; its leader sends it only if it cannot split the range first.

The receiver asks for each chunk, and keeps no more on their way than the link delivers in about a second. Snapshots for
voters have their own slots and go before learners' at both ends. In the same way, those without which a range cannot commit go before other voters',
and in chunks as large as the budget allows.
The receiver keeps its senders waiting while it stages and installs, however slowly. It lets one go only if a single step takes
15 s, and twice as long as any has lately, since its disk has then hung.

## Durability

- **R17. Truncating the log.** A log is truncated only up to what is durably applied, and is held for a snapshot until the follower has
  installed it and replayed what was written meanwhile. A hold that lasts gives way to `log.max-bytes`.
  The engine **defers** a range's plain writes: it logs them nowhere, and a crash takes the range back to an earlier entry, with exactly the data of that entry.
  Any other change to a range ends the deferral of all its writes so far. What is not deferred becomes durable in order.

## A node that returns

What shows a disk to be current is the **sync counter**: a number in shared memory (`/dev/shm`), raised after each sync of the
log. A process that is killed and restarted finds that its log has reached the counter, and resumes at once. A reboot loses the
counter. A store that cannot show its disk to be current draws a new **incarnation**, a random ID that all its messages carry.
An old copy takes the counter over, and the count that it displaces stays as the **peak**. A later disk that does not go on from the last run is
known to be old if it is short of the peak.

- **R19. Recorded incarnations.** A range records each member's incarnation in its log. A vote, an acknowledgement or the
  confirmation of a read counts in full only if whoever counts it has applied the record of the sender's incarnation, and has
  logged no other in its place. Any other counts only in a **wide quorum**, which is all the voters that are not gone, if they share two stores
  with every majority: all three of three, and at least four of five. A replica answers no read until it has applied its own record.
  A majority that counts in full, or a wide quorum, is a **safe quorum**. No command lets a range go on without one.
  No vote goes to a log that ends before the entry of a descriptor which the voter has heard of.

A record is made after the restart, and committed without trusting that store. So whoever has applied it holds everything
that the store had helped to commit. After one reboot the other two voters commit the record, which costs one entry in each
range. After a total power cut the three do it together. `/readyz` fails until all of a node's ranges have, and that would
outlast a kill. A node can be a voter of keys that it holds nothing of, so after any start it also waits until the directory accounts for every key.

[Package quorum](../../internal/cluster/quorum/quorum.go) is the rule, and `raftgroup/count.go` counts every vote and
acknowledgement by it. Five smaller rules go with it:

- A wide quorum allows for one store that has forgotten. So it counts neither of two that are known to have, nor one beside a voter that is gone.
  Nor does it count a process that has never heard of the incarnation that the log has for its store, or one that another has followed.
  A leader logs no record of an old disk while it could not commit, since later disks would be judged by it. The evidence is membership's
  (`membership/descent.go`), and each vote carries its voter's share of it. If it comes only after the range has gone on, the nodes refuse all requests instead (`membership/outdated.go`).
- A replica grants one vote in a term, and not even that one twice. The vote names the candidate's incarnation.
- A heartbeat's commit index holds only for the incarnation that acknowledged it. A leader forgets what an earlier one matched.
- A replica commits an entry that it holds if a descriptor, or another replica with no leader, shows it to be committed.
- A sole voter has no wide quorum. It makes a **survey**: it asks every store that is not [gone](irreversible-steps.md), and goes on if none knows of a newer descriptor.
  So would four voters whose fifth is gone.
  So does a candidate that needs a wide quorum in which no other replica has data, since a store that has forgotten a range is never recorded in it once it has moved or been merged away.
  A store answers once it has applied what it knows to be committed, or has followed the changes in that if its replica is paused.
  A sole voter must also [have no reason to doubt its list of stores](irreversible-steps.md#going-on-as-the-only-voter).

Some things cannot be had. If B's machine *reboots* while A is away, B and C cannot serve by themselves: that looks exactly
like "A and B acknowledged a write, and B was then restored from a copy". They wait, and `seam status` says for whom. If A's
disk is lost, the way on is a [salvage](../../docs/salvage.md). So a range drops a voter that is gone at once, even with no spare: two voters outlast their reboots.
If A is there but far behind, the range waits until A has caught up, which takes room
on A's disk. And writes can be lost if a range's restored disks are a majority, so a second disk may be
restored only once every replica has applied the record of the first. [A model](recovery-model.md) checks the rule
through splits, merges and copied folders.

## Damage

Checksums find a bad block, but not a lost one, nor a value that was wrong when it was written.

- **R21. Whole stores.** A store runs only once it has shown that it is whole. Each batch that the engine writes is a numbered step, which
  leaves a receipt and takes away the one before, so a hole leaves two. Each frame of the log notes the engine's last synced
  step, and each receipt notes the log's last sync, so neither can lose a synced tail unnoticed. Every byte of the engine's is tied
  to its engine, its file and its offset, so that stale or misplaced sectors do not pass for sound: a table ends in a **seal**, with a salted sum of each page,
  and the logs and manifests are stored under a mask. The Raft log's frames name their file and place. A store that fails this, or has a
  block that is damaged or stays unreadable, is set aside and refilled ([damaged-disks.md](damaged-disks.md)).
  What a store needs in order to open has a reserve, but for [its logs](../../README.md#known-issues). Each manifest has a copy, which is written after it and read only if it has more (`enginefs/manifest.go`). Each table has a page of parity,
  from which one bad page is rebuilt if opening needs it, as for the store's own records (`enginefs/parity.go`). A store that has needed either is damaged all the same.
  One that can open in spite of a bad or unreadable page of a table first drains, and waits until each of its ranges has a majority without it (`store/contain.go`).
  A replica whose next entry needs that page is **paused** meanwhile: it logs and votes, applies nothing, and hands on any leadership that it wins (`raftgroup/pause.go`).
  It counts votes by the latest members that its log shows to be committed. Its reads, its snapshots and its removal go by what it has applied.
  A store stops at once if it needs the bad page to cut a table, as when it installs a snapshot, since Pebble would drop the sound keys beside the cut (`enginefs/failure.go`).
  A failed write may leave the end of a log unreadable. If a trial that writes nothing shows the store to be whole without those
  sectors, and to reach its sync counter, they count as a torn tail, and the file is written anew. A range's only voter has nobody to say what it had synced before a reboot. So it acknowledges
  nothing until it has also synced a **mark** of how far its log reaches, and a log that ends before its mark is damaged (`raftlog/mark.go`).

Now and then, and after each snapshot, a leader logs an entry at which each replica takes a digest of all its replicated state: values
and their history, records of requests, locks, sessions and thresholds. This is the **consistency check**.

- **R22. Independent copies.** Two replicas are **independent** if neither descends from the other or from a common source, by snapshots since all
  the voters last agreed. Nor may both have applied writes that fail their proposer's checksum. Independent replicas that agree, and are a majority of the voters, outvote the rest.
  Those have **diverged**: each is named in the log, serves nothing, keeps a copy of its data in a file, and is rebuilt.
  Any other difference leaves the range **disputed**. It then serves no read or write, and is not split, merged, moved or repaired, until there is such a majority or an operator names the replica to keep.
  The log names each **party** with its opinion. Each keeps a copy, and is overwritten only by one that agrees with it.

  A leader sends no snapshot that a verdict in its log forbids, even if that is not yet committed or applied. If nothing can commit without that snapshot, it hands over to a voter that may send it.
  It overwrites a follower that a verdict names
  only once that has kept a copy, and likewise any follower while two digests differ and the third is lacking. It logs such a difference at once, so that a new leader knows of it too. Nothing else changes for 10 s, and if the third
  digest has not come the leader logs a dispute between the two, which the third can end later. Two that agree independently also outvote an absent voter that has differed from one of them.
  A leader in doubt reports the writes that it has already proposed as unknown.

  Only a voter that is no copy of the leader can **vouch** for it. So as soon as a snapshot is installed, and before any voter is dropped, the leader checks the voters that are well, out of turn and even if they are only two (`controller/vouch.go`).
  The range's next move, split or merge waits until one has vouched, or all have answered, or 10 s have passed since the leader's own digest. A learner that was there when a difference was found is dropped.
  If no voter that could vouch is at hand, the one that is refilled holds the snapshot against its own data (`mvcc/compare.go`), and refuses it if a value that was written in its time is not the same.
  That counts as two digests that differ. A leader that cannot log it without that voter steps down.

  A range that drops a voter with no digest and no voucher notes in its descriptor that one went **unheard**. A replica from before that compares its keys with a voter that has them now, before it loses them (`replica/consistency/compare.go`).
  So does one that has missed a split, with the right half, unless two other voters of that are independent. If they differ it objects until the log has that, and keeps a copy. One that went unheard is never outvoted, since the voters may all be copies.
  It waits for its answer however long that takes. It waits only for a replica of a higher generation, which answers without a quorum and even in a dispute, so no two wait for each other.

## Scans of several ranges

The proof is the order of each log, so it holds whoever leads, whatever splits or merges, and whatever the clocks say.
To make it succeed under load, the scan puts a **fence** on ranges that were written to lately: the leader keeps new writes and locks
out of its log until the seal, which takes about one commit and two round trips. A fence is not replicated, and lifts by
itself if the caller stalls. Losing one costs only another attempt, and to make that rare a fenced range puts off its splits, merges, moves and transfers of leadership, though not its repairs, for a second at most. A seal that was put off goes into the log before any write or change. A range whose writers have waited asks scans to stay
away for a while, up to a second, and the scans that wait then share one pause. Where commits are slow anyway, or only transactions were kept out, that rest is about as long as the wait was.

No fence keeps a write waiting for over a second, unless the syncs of a majority and the range's last two commits have all taken over 250 ms. It may then last as long as its scan has already waited, up to twelve syncs.
A caller may ignore the rest, so a leader whose writers are owed half a second takes no fence until they have had as much time as they lost. After a wait of over 250 ms it also allows no other that long, for up to three seconds more, and takes no fence for the rest of them once one has tried.
It pays for those bars instead, if it can, with time in which it has lately served none: up to 30 s, and no more than it has led. So stalls that come now and then spoil no other scan.
A scan waits for a bar at its first visit, while it has fenced nothing. One whose last two attempts each took over 250 ms also waits until long fences are allowed. A fence that comes meanwhile is answered at once, and holds nothing back.
Those bars are for a caller that may not write every key, also when a node scans for it. One that may could stop the writers anyway, so its fences are never cut short, and are barred only while the writers are owed over three seconds.

A **snapshot scan** is the cheaper choice, and must be asked for. It confirms each range's closed timestamp (R2), and reads all at the
largest. So it holds every write that was acknowledged before it began, and never delays a writer, but it is not
linearizable. In a large cluster one node relays its questions to each run of about 64 ranges. A current scan of 64 ranges or more
is sealed by the leader of the first, once for all unlimited callers that asked for that span before it began. [scans.md](scans.md) has the measurements.

## A timestamp for the whole keyspace

A current read's timestamp is its range's, and may be earlier than writes that other ranges have acknowledged. etcd's clients take a read's revision for
"now", and read other keys at it. So their current reads are **covering**: no earlier than any acknowledged write, anywhere.

Each store keeps a **high-water mark** (`peers/highwater.go`). A leader raises its own above an entry's writes before it proposes them, every batch
carries the mark to its receiver, and a store that starts finds it again in its data and its logs. So an acknowledged write is at or below the marks of a
majority of its range's stores. A covering read first asks the stores, in a round that it shares with others, until it has heard from a majority of the
voters of every range (`internal/client/highwater.go`). A store that may have an old disk does not count (R19), nor one that has logged a range's move and not applied it.
Each store also says which incarnations its ranges have recorded, and two do not count together if one names another process in the other's place.
The read's range is then raised to the highest mark,
by an empty entry if need be (R1), so the answer is exactly the state at its timestamp. No clock is involved, and any one node may be down.

Among more than 12 stores, one node is the **gatherer**, and runs the rounds for all (`internal/client/gather.go`). Every other has one question out to it at a time, and is asked one.
A question never joins a round that has begun. The gatherer keeps no state and is not elected: it is the live store with the highest ID, and the next two are asked if it is slow.

If the majority of some range does not answer in two rounds, it may still be acknowledging writes that nobody else can know of. The other ranges are then read at a
**provisional** timestamp, which is known by its last digits (`seampb/provisional.go`). No write commits at one or next to one, and no range is left at one. The read's own answer is current and exact as ever. A later covering read at such a
timestamp, through any node, goes to the leader as a current read, and is answered only if nothing that it covers has a later version. Such a version may have been
acknowledged before the timestamp was given out, and no range can tell. So this too rests on no clock.

## Waiting for the disk

A worker and a connection's reader each serve many requests, so neither may wait for the disk. While a store's lookups have
needed the disk within the last 30 s, it is **cold**, and reads without waiting: the kernel says whether a block is in its page cache.
What is not is left to a **fetch**, which makes the same read on a thread of its own. Up to 64 run at once for requests, and 64 more for the workers.

A read of one key is routed again after its fetch. So is a write, which the leader thus proposes only when its data is in memory: it delays
nobody else, even on its own range. A follower looks ahead in its log, fetches for many entries at once, and applies each when its fetches have
ended. Old entries for a follower that was away are fetched too, and so is a replica's data before it is cleared. Scans always run in the background,
on what they pinned. [eval/preread.go](../../internal/kv/eval/preread.go) is the one list of what a write will read, and is only a hint.

Any read from the disk that takes 4 s marks the store as sick, as a stuck worker does. So does a fetch that lasts 4 s in which the store begins no read.

## Transactions

- **R25. One decision.** Locks belong to a **session**, which is opened at a key, its **home**. The home names it by that entry's timestamp, so a copy
  of an Open revives nothing. A batch commits if and only if its Commit finds the session open. Even one that only reads must commit.
  Anyone may **end** a session, and no leader releases a lock until it has. A coordinator whose Commit is in doubt releases nothing.
  So every key is locked at the instant of the Commit. With certificates, only nodes may send steps.
- **R26. Lock, then unlock.** Locks are exclusive, and never overlap. A Lock raises the closed timestamp, which becomes its **grant**.
  A transaction's timestamp is later than its keys' grants and their earlier uses. A batch has a **part** for each lock that it has used. An Unlock applies a part
  only under the lock of the same session and grant. It raises the closed timestamp to the part's, even if that only read, and releases the lock.
  A key has one step in flight, and its Unlock and next Lock are one command.
- **R27. Plain writes wait.** A write that meets a lock changes nothing. An entry applies its Unlocks first and its Locks last,
  so a write that has waited goes between them. Only the repeat of a named span delete does not wait, since its record answers it.
- **R28. The resolved timestamp.** This is R1's one exception: a locked key is exact only up to its grant. A range's **resolved timestamp** is the least of its closed
  timestamp and its grants, and nothing more is written at or below it. A read at a later timestamp than a grant waits, and a recent read picks one no later.
  A current read is of a moment since it arrived at which none of its keys was locked. A seal fails on a lock. A snapshot scan waits only for those that it finds.
- **R29. Shared versions.** Adds that succeed and return nothing may share a timestamp, and so a version. Each is judged on the exact balance.
- **R30. Keeping a batch.** A home keeps a batch, however old, until all its parts are known to have applied. An End gives each lock its kept part, and any other is dropped.
  A lock thus depends on its home's majority, and an acknowledged write must not. So a transaction, or a repeat of it, is answered only once its parts have applied.
  A restore can also go unseen. So a store takes a coordinator's step only if that had heard of the store's incarnation before it opened the session.
- **R31. Locks go with their keys.** Locks, sessions and batches are saved with the entry that changed them. A split cuts them, a merge joins them,
  and a snapshot carries them. Garbage collection keeps a span delete that an Unlock added beneath its threshold.
- **R32. Once by request ID.** A transaction's request ID is one more key to lock. If it has a record, that is the answer. Otherwise the batch records the outcome and all that was read.
  The record's fingerprint covers all the transaction's keys. A record is found by its ID alone, and a date can only refuse.
  A single write's record is under its key. A key that has too many **spills**: it sends new IDs away to be transactions, and keeps a mark so that repeats go the same way.
  In a doubtful span, an ID with no record gets "outcome unknown". So does the repeat of a transaction whose write there may be lost, or that wrote under a lock which a salvage dropped.
  Such a span merges with no sound one.
- **R33. A step never waits.** A Lock that cannot be had is refused at once, and its transaction gives up its other locks. So nothing deadlocks.
  A leader refuses Locks for a scan's fence, for a read or a delete of a span that has waited 10 ms, for another session that found the key busy, and for a full disk.
  A transaction that fences have kept out for a second in all passes them. Nothing keeps out a Commit or an Unlock.
  A leader reminds the coordinator of a lock that is 150 ms old, and ends the session if that goes unanswered. No answer depends on this rule.

## What leaves a store

A process can be killed between any send and the next sync, and its successor goes on in the same incarnation.

- **R34. Durable before it is said.** Nothing leaves a store before what it relies on is durable. The worker, and not the sender, decides
  when a replica's message leaves: it waits for all that was logged before it, unless its kind is listed as relying on none of that.
  And an entry is applied only once it is both committed and durable in the local log, so whatever speaks of applied state is safe too.
- **R35. An answer is for one process.** Each start of a store has a random **boot ID**, and a batch is dropped unless it names the present
  one of both ends. An answer names the boot that asked, however long it waits, so it is never sent to the next.

| what is said | what it relies on | what holds it back |
| --- | --- | --- |
| a request for votes | the candidate's term, its own vote, and the log that it names | it waits for the log |
| a vote, or the answer to a pre-vote | the voter's term and vote | it waits for the log |
| an acknowledgement, or a refusal, of an append | the term, and the entries up to its index | it waits for the log |
| the acknowledgement of a snapshot | the installed state, and the log's reset | Raft runs again only after both (R18), and it waits for the log |
| an append, a heartbeat, a commit notice, a request to take over | the leader's term and vote, and its log up to the commit index | the first two were durable before it asked for votes, and it commits only what its own disk has; it may lose the entries that it sends, since no later process leads in that term |
| a pre-vote, a poke, a request to advance, the answer to a heartbeat | nothing: they promise nothing, and a commit index in them is true whatever this disk has | nothing |
| the confirmation of a read, or a witness's word | that no vote has been given in a later term | the term is published before it is logged, and a vote leaves only after that |
| any message of a new replica, or of a split's right half | its state in the engine, and its log's first record | Raft starts only after both (R18) |
| a report that a range is frozen | the Freeze, in the engine | the view says so only after the engine's sync (R18) |
| a snapshot and its chunks, a digest, a descriptor, a step of a merge, a grant of range IDs | applied state | it is committed, so a majority has it in its logs |
| a snapshot's verdict of "installed" | the data and the tombstones | the install is one synced step (R16) |
| the word that a diverged replica has kept a copy | the copy's file | it is sent once that is synced (R22) |
| the answer to a write, a Lock or a Commit | the entry | it is made by applying the entry |
| a closed timestamp, and any read up to it | the entry that raised it | it is published after that entry is applied (R5) |

Raft's answers and the confirmations of reads name the boot that asked. The others name their question instead: a survey its nonce, a snapshot its
random ID, a grant of IDs its boot, and a report of a freeze or a digest the attempt or the entry of which it is true whoever asks.

## The engine

A worker's commit is a copy into a **buffer** and into the **cache** of recent versions. A full buffer is written straight to tables, which Pebble takes in
as one step (`mvcc/flush.go`). What must be durable sooner, such as a split or a merge, is logged as a **pack**, with the deferred writes of its own ranges only (R17).
So are all writes while they are few, which keeps restarts quick. [straight-to-tables.md](straight-to-tables.md) has the reasons.

A table has 128 KiB on its way to the disk at a time, since the log's syncs wait behind that. A flush ends a table where its keys leap over others ([sharing-the-disk.md](sharing-the-disk.md)).
Pebble runs one compaction at a time, unless it is falling behind.

A read of one key or request ID asks the cache, then the buffers, and then the
**direct table reader**, which keeps a **summary** of each of Pebble's tables in memory: a filter of its keys, an index of its blocks, and its seal. A key
that is nowhere seldom costs a read, and any other costs about one. The cache gives up the memory that the summaries take, to a quarter of
`node.memory`. Beyond that the filters are made narrower, first in the largest levels and where they are least asked.

A request's scan reads the same tables directly, with the buffers laid over them. Pebble's own iterator is left with the odd cases and the bulk work:
garbage collection, snapshots and consistency checks. Bulk work, long scans and compactions do not fill the cache of versions. What they read from the disk
comes in pieces of 256 KiB at most, and on Linux 6.14 or later it does not stay in the page cache either. [table-summaries.md](table-summaries.md) and
[direct-scans.md](direct-scans.md) have the measurements.

## Sizes, and deleted data

Each replica estimates its range's sizes for itself. **Live** bytes are its keys and their present values. **Stored** bytes
are all that a snapshot would carry: live data, history, span deletes and request records. Writes add to them, and **garbage
collection**, a pass over the range that removes expired history, counts them afresh. The stored size is never too small:
after a split, each half claims all of it until it has been counted.

Live bytes decide whether a range seeks a merge. Two more limits cap the result, and split a range. Live data and the records
of request IDs together may take twice `range.max-bytes`. Stored bytes may take the same or 64 MiB, whichever is more.
Neither limit is ever more than half of `snapshot.max-staged-bytes`. So the ranges of a large archived span merge a few at a
time at first, and all the way once their history has expired.

A range that is mostly deleted data is not moved for balance. For merges, each store agrees to move a 128th of
`snapshot.max-staged-bytes` of such ranges in each `history.keep`, which folds a small span at once and leaves a large one in
place. A range that garbage collection has found to hold nothing but history, and that has not been written since, is cleared
in one step when that history expires.

A span delete of more than a few keys leaves a **span tombstone**, which is one node in a tree and one record on disk. A scan
leaps over the blocks that have nothing later than the tombstone (`mvcc/scan.go`). One that has stepped over many dead keys, however they were deleted,
leaves a note in memory, so that later scans skip them (`mvcc/gaps.go`). A [reverse scan](reverse-scans.md) is made of short forward ones, and so does both.

## Looking after itself

About once a second each leader **reconciles** its range, by doing the most urgent thing that it needs: finish a merge,
repair, split, move for balance, and last of all merge. Where a replica should go is decided by `placement`, from gossip.
Ranges move whole between **copysets** of three stores, and mostly after a neighbor, so a store has few peers and a merge
seldom moves data. A range of five adds two stores that are next to its three. A range on a crowded store moves before it splits. Stores get even numbers of replicas, except that a disk
which that would fill gets fewer, and a store with a quarter more than its share of the bytes trades large ranges for small
ones. A store fills a bounded number of learners at once, repairs first. A learner that makes no progress is dropped, and a
repair then tries another store.

A disk is never allowed to fill completely, since deleting takes room too (`storeenv/space.go`). The engine frees space a piece at a time, and cuts
a compaction that does not fit until it does (`mvcc/space.go`). After a restart it learns from its tables what is still to be freed. Overload is stopped at
both ends: a node bounds the requests that it holds, and a client sends a node no more than it has lately got through.

## Which node runs it

The Go client sends every transaction to the node with the lowest store ID that answers and leads some range. That is the **coordinator**. Any other node
passes transactions on to it. Nothing elects it, and no answer depends on there being only one: two that want the same key take turns, and the one that is not first sends such transactions back.

The client tries the next node if that one dies, falls silent, or says that it is unfit.
So it gives a transaction that writes a request ID, if the caller gave none. Such an ID lies beside the first key written, and is kept only as long as the history.

## When something fails

| what fails | what follows |
| --- | --- |
| the coordinator | A leader reminds it of a lock that is 150 ms old. With no answer, it has the home **end** the session, and applies whatever part the home has kept. |
| a coordinator that had very many locks | A store recovers a few MiB of them at a time. A range that has more to recover takes no new session until it has caught up. |
| the session, while its coordinator lives | Its next Commit is refused. Its transactions run again in a new session, and find their records if they had committed. |
| a range | Transactions that need it let go of their other keys, and the rest go on. After a second, new ones are sent back to wait in their clients. |
| the home's majority | The keys of the one batch that was committing stay locked until it is back, since nobody else can know what it decided. The coordinator releases the others, and moves to another home. |
| every disk, which is put back from a copy | A coordinator may outlive that, and its locks do not. So its steps name each store's incarnation, and a store in another refuses them (R30). A reboot thus costs a session. |

If a range loses its majority for good, [a salvage](../../docs/salvage.md) settles the locks, and names the transactions that it cannot vouch for.

## Who waits for whom

| a request that meets a lock | |
| --- | --- |
| a write | goes between that batch and the next (R27) |
| a current get, or a snapshot scan | waits for that batch only (R28) |
| a read at a timestamp | waits if that is later than the grant. A recent read picks one that is not. |
| a current scan | has new locks refused, and waits for that batch. After a second, a transaction passes its fence (R33). |
| another session's transaction | keeps only the locks of lower keys, and takes its turn |

The coordinator takes transactions from each certificate in turn, up to 4,096 or 2 MiB at a time. One that has queued for a second, or could no longer finish in time, is refused as overload.
The Go client then waits twice as long after each refusal, up to about 4 s.

## Request IDs

A write with a request ID applies once, however often it is made within `request.keep`. After that the ID is forgotten, and making the
write again applies it again. What counts is when the call is made, and not when it arrives. IDs are kept for an eighth longer, and by
2 s to 15 minutes. A call that has been under way for longer than that, and may have outlasted its ID, ends with "outcome unknown".

An ID is found by itself, so a retry needs nothing else. If a retry may come later than `request.keep`, also save the time at which you made the ID, and pass that as its **date**.

    seam add house 25 --request-id fee-17 --request-date 1799100000000000000    # Unix nanoseconds
    c.Add(ctx, house, 25, client.DatedRequestID("fee-17", date))                // date came from c.Now()

A repeat that gives the date never applies twice, however late it is: if its ID may have been forgotten, its outcome is reported as unknown. A date can only refuse a request. Another date does not make an ID new.

A [transaction's](../../docs/transactions.md) ID is kept at the key that is spelled like it. So it is unique in the whole cluster, and `seam transfer` takes the same two flags.

A write's ID is kept with its key, at about 100 bytes each. A key that takes more than about 30 a second all day fills `request.max-bytes`, and then **spills**: the client makes each of its named writes
as a transaction, whose ID is kept in the ranges just after the key. The answers are the same, and take three commits in place of one. The key spills until it has had no new ID for `request.keep`.
Meanwhile a named `OpMutate` on it may have 33 alternatives at most.

A range cannot split during a move. If it gains twice `request.max-bytes` of IDs meanwhile, and at least 16 MiB, it refuses new ones until it has split. So does a key at which that many named span deletes have begun, until some expire.

## Clocks

The machines vote on the time, so one whose clocks are wrong is ignored, however wrong they are. The nodes of one machine have one vote, so they must have
the same `--machine`. A clock that jumps is ignored for ten minutes, unless all the others agree with it. If only two machines can talk and one is behind, the cluster's time
goes on from where the two last agreed, or from the last commit. It is then behind by as long as that machine was away, until a third is back.

A node that has just started, has been paused, or hears no other machine is unsure of the time. It still answers reads of the past up to its replica's last write.
Recent reads, later ones and writes get an error that can be retried, and its clock offset is shown as 0.

Two cases cannot be put right by a vote: most clocks are ahead, or one machine has a range's majority, as the only node does. (`seam init` refuses a node that is
over 10 s ahead of all the others that it can reach.) Timestamps never fall, so the cluster's clock then stays ahead once the machines' clocks are
corrected. It runs an eighth slower until they have caught up, which takes eight times as long as the error. Everything works meanwhile, if you take
the time from the cluster, as `--at -2s` and `Client.Now` do. A read at your own machine's time is too old.
Meanwhile, and on a node whose clock has lately jumped, a read must be about five seconds ahead to be refused as in the future. A nearer one waits, or gets an error that can be retried.

The vote also covers a machine's monotonic clock, which a broken hypervisor can make leap or run fast. One such clock puts the cluster's
ahead by about a second at most. Only time that two machines have seen pass counts towards `request.keep`, so no one clock can shorten it.
A cluster on one machine has no second opinion: if both its wall clock and its monotonic clock run fast, request IDs expire as much sooner.

## What status says

`seam status` asks one node, which answers from what the others gossip: whether they are up, and what has ailed their own
replicas for two seconds or more. So it lags by a few seconds, and a node that is cut off believes the worst. Below the
table of nodes is a line for each group of ranges that fall short for one reason:

    2 of 3 nodes live. 80 ranges: 80 under-replicated, 80 unavailable.
    UNAVAILABLE: 80 ranges (1, 2, 3, 4, 5, 6, 7, 8, ...): seam-a1:7400 is silent; seam-b1:7400 waits for seam-a1:7400.

| finding | what it means | metric |
| --- | --- | --- |
| unavailable | Most of the range's voters are down, wait for another node, find no leader, have a disk that hangs, or have stopped at an entry that they cannot apply. Or its leader commits nothing, the range stays frozen for a merge, or within the last second its leader has sent away a read or a write that it had kept waiting for about a second. A wait for held keys counts only while the recovery of some hold goes unanswered, since a client may hold keys as long as it likes. A span that no known range holds counts as one. | `seam_cluster_ranges_unavailable` |
| full | It serves reads and deletes, but most of its disks are too full for new data. | `seam_cluster_ranges_full` |
| under-replicated | It serves, with fewer voters than [it should have](../../docs/operations.md#five-replicas) that work and are up to date. While a voter is being replaced, that is asked of both the old voters and the new. | `seam_cluster_ranges_under_replicated` |
| badly spread | Its replicas share a zone or a machine, though the cluster has others. Nodes that are down count until you remove them. | `seam_cluster_ranges_badly_spread` |
| in doubt | It serves, but a request ID that has no record gets "outcome unknown", after a [salvage](../../docs/salvage.md) or an [upgrade](../../docs/upgrading-older.md#after-an-earlier-recovery). `seam doubt` lists and clears the spans. | none |

Each metric has an alert, and the console lists the same findings. Beyond 30 nodes these metrics may be old by 50 ms for each further node. While links fail in turn, the unavailable ranges differ from one moment to the next.

Overload belongs to a node, and not to a range. Status names each node that has refused requests as overload in the last two seconds, and so does `"overloaded"` in the JSON.
It cannot see requests that queue in a client.

## An old disk waits

A disk is known to be an old copy if another node heard its store get further, or if its machine has not rebooted since it did. The other two voters make up for one such disk.
They cannot if one of them is old too, or is gone. The range then waits, and the log and `seam status` name the old disks. Start each of those nodes on its newest disk if you can.
Do not reboot its machine first, since that erases the proof against every other old copy. A copy's syncs [can make the newest disk seem old](../../README.md#known-issues), and so can an earlier restore on that machine since its last reboot. A range that has already logged a copy's restart counts every other disk of that store as old, since the copy may have acknowledged writes.

If the third node's machine has rebooted too, two nodes that are back on their newest disks [can keep it out](../../README.md#known-issues). Each logs "keeping out a node", because "it has given up" the other's store, and `seam status` on them calls it silent.
Remove no node and empty no folder, whatever those messages suggest. Make sure that the copies are stopped and never served, and that all three nodes are on their newest disks.
Then stop one of the two, wait until `seam status` on the other no longer calls the third silent, and start it again.

If the newest disks are lost, or the range still waits, [salvage the cluster](../../docs/salvage.md) from the best disks that you have. That is also the way on if you have put its folders back on purpose.

## etcd's reads
| request | what it sees | `header.revision` |
| --- | --- | --- |
| `Range` | one snapshot, which the span really passed through during the call | the snapshot's |
| with `revision` | exactly the committed state then, or an error | that revision, where etcd gives its latest |
| with `serializable` | the contacted node's own replica if it has one, at `revision`, or else at a recent one | the one that was read |

The revision of a current `Range`, or of a current `Txn` that only reads, is good for other keys too: it is no earlier than any write that was
acknowledged before the call. So is that of a `Txn` that could have written, if the branch that it takes writes nothing and reads some key as it is now; it is run twice for that.
Of writes to different ranges *during* the call, the revision may cover a later one and not an earlier.
Such a revision costs [a question to the other nodes](../../docs/architecture.md#a-timestamp-for-the-whole-keyspace), and an entry in the
range's log if anything has been written elsewhere since its last. The revision of a write speaks only for the keys that it names, and that of `Status` is just the clock.

While some other range has no majority within reach, such a read takes a tenth of a second longer, and its revision is **provisional**. A read at that revision is answered if none of
its keys has been written to since. Otherwise it gives `Unavailable`, for good, with a message that says to begin again with a current read. So an STM or a mirror
misses no acknowledged write, but may end with that error, and etcd's client does not begin it again by itself. No other revision that Seam gives out is provisional, nor is a write's revision plus or minus one.
Of those that a program makes up, one in 16 million is.

No write has a provisional revision, or one next to it. So a compare or a filter with that revision plus one, as the STM makes, means what it does for any other.
A read at one more or one less shows the same state. But it is an ordinary read at a revision, which is never refused for later writes, and may miss one that a range out of reach had acknowledged.

A `Txn` with a compare is always current, even if all its reads are `serializable`; etcd would answer that one from the past.
A `serializable` read inside a `Txn` goes to another replica if the node's own cannot answer, since etcd's clients do not repeat a `Txn`.

To page through a span, read the later pages at the first page's `header.revision`. A read at a revision asks only the ranges
that it needs. A current read of a span involves every range in the span, even with a `limit`, and may hold back writes to them
for some milliseconds ([how](../../docs/architecture.md#scans-of-several-ranges)). So give the span an end, or use `serializable` where a
recent state will do. A span that is too wide or too busy to read at one instant gives `Unavailable`, and the message says so.

## etcd's watches

    etcdctl watch --prefix config/ --prev-kv

A watch gets every change from its start revision on, once and in order. With no start, it gets every write that is sent after it was confirmed.
Each response has one whole revision, so never half a transaction. Unrelated writes can share a revision, so **save your place only after a whole response**.
A span delete gives an event for each key. `prev_kv`, filters, `fragment`, watch IDs and progress requests are as in etcd.

- **When a node fails,** stops, is cut off or has had no room for a watch for 30 s, its streams end with `Unavailable`. etcd's clients resume on any node, and miss nothing. A watch waits while one of its ranges has no majority.
- **Ask for `progress_notify`.** It comes every 5 s. Without it, a watch that has been idle for `history.keep` may be "compacted" when it resumes.
- **A slow reader** has up to 16 MiB of events kept for its connection, and beyond that 1 MiB or one revision for each stream. It is then served from the history, until it falls behind that.
- **Only "compacted" cancels a watch.** Read the keys again, and watch from that revision plus one. A revision of over 2 GiB has the same effect, unless the watch takes fragments.
- The `header.revision` of a confirmation is just before the watch's start, where etcd gives its latest.
- A progress request is answered once every watch of the stream has the writes that were acknowledged before it. On a busy stream each watch may get its own answer.

Watches of one span share their work on a node, and so do many that lie in one range. A watch beyond the certificate's prefixes is refused.

## etcd's fields
| field | |
| --- | --- |
| `range_end`, with `\0` as the open end | as in etcd; a reversed span is empty |
| `limit`, `more` | as in etcd |
| `count` | as in etcd |
| `count_only`, `keys_only`, the four revision filters | as in etcd |
| `sort_order`, `sort_target` | as in etcd. The whole span is always sorted before the limit applies; ties are in key order. Sorted by key, in either order, a limit reads little more than it returns. |
| `create_revision`, `mod_revision`, `version` | as in etcd |
| `prev_kv`, `deleted`, `ignore_value`, `ignore_lease` | as in etcd |
| `lease` | no key has one, so any but 0 is "requested lease not found" |
| compare targets and results, both branches, nested `Txn`s | as in etcd. A put must be the only write on its path, however the `Txn`s nest. |
| headers inside a `Txn`'s responses | all have the `Txn`'s revision, except those of reads at a revision |

## The audit trail

    $ seam audit
    TIME                  BY           FROM            ACTION       DETAIL
    2030-01-08T09:54:32Z  seam admin   10.0.0.7:41488  config set   history.keep=1h
    2030-01-08T09:58:10Z  seam client  10.0.3.2:41568  span delete  ["jrnl/d2/", "jrnl/d20")

`BY` is the name in the caller's certificate, so give each person and program [one of its own](../../docs/security.md#certificates). No API changes or removes an entry.

| what | is recorded | room |
| --- | --- | --- |
| changes of settings and pins | together with the change | 48 KiB, about 400 entries |
| other calls by an admin, such as `init`, `node drain` and `node remove` | after they succeed | shared with those |
| `restore` and `open` | when they are asked for | shared with those |
| splits, merges, transfers and `doubt clear` by hand | when they are asked for | 16 KiB, about 150 |
| span deletes, through any API | after a range has answered | 128 KiB, about 1,000 |

When a kind's room is full, its oldest entries go. Of span deletes, those of the caller who has the most go first, so archival does not push out somebody's mistake. A caller is a certificate's name on one host.
To keep more, save `seam audit --json` regularly, or collect the nodes' logs, which have the same lines.

A span delete never waits for its entry. The entry follows within a second, or within five if the node has many. In a cluster of over 25 nodes that grows to a second for every five nodes.
So a node that is killed can lose its last entries. It also drops those beyond about 250 that are waiting, and counts them in `seam_audit_entries_dropped_total`. It logs 1,000 span deletes at once, and then ten a second.

A span delete that covers many ranges is one entry, for the whole span that was asked for. So is one within a transaction, even if that takes its other branch, is declined, or has an unknown outcome.
