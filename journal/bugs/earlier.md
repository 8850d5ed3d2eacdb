# Bugs

By what found them: [the simulator](#found-by-the-simulator), [using the commands](#found-by-using-the-commands), [reading](#found-by-reading), and
[drills, models and large clusters](#found-by-drills-models-and-large-clusters). Each names the test that holds it down.

## Found by the simulator

A seed tells the same story only on the same code. Each is kept in `internal/testing/sim/testdata/regressions.txt`, but what holds a
bug down is its script in `internal/testing/sim/scenario/testdata` (where one is named), which was seen to fail with the fix taken out. None of these
lost data or gave a wrong answer, but two could have: the old disk's, and the unsynced folder.

### A removed voter left before the others knew (seeds 6, 22151, 22393, 23313, `bug_removed_voter*`)

**Symptom.** With one store lost, a range never had a leader again, though two of its three members were up.

**Cause.** A move passes through four voters. The leader committed the removal of one and told it so, and it collected its
replica, as R7 allows. The other two held the entry but not the news that it had committed. Raft changes members on apply,
so they still needed three votes of four: one voter was lost, and one had left.

**Fix.** A descriptor names the log entry that last changed its members. A replica with no leader that holds that entry takes
the descriptor as proof that it committed. The removed voter's grave hands out that same descriptor.

That was half of it. The removed voter can also hear late, help to elect a leader of the four, and then leave. Raft lets nobody
tell a leader what is committed, so such a leader starts over as a follower.

### A recovery floor that no log reached (seeds 75, 2372, 2555, 4319, `bug_reboot_then_*`)

**Symptom.** After an honest power loss on one store and the loss or rollback of another, a range had no leader for ever.

**Cause.** R19 takes the furthest of the other voters' logs as a floor. That can be a leader's tail, which never committed
and is on one disk. When that disk went, nobody could reach the floor.

**Fix.** A replica that is behind its floor and has no leader asks all the voters again, and shows whom it is waiting for
(`replica/floor.go`). If it really forgot an entry, its disk is the range's one forgetful disk, and the other holder still has it.

It took three tries. The first asked again only when a voter was declared gone, and missed the rollback. The second refused to
lower the floor until it had heard again of the newest generation that it had ever heard of, which only the lost store knew
(seeds 1199, 10509, 11526, 12010).

### An old disk recovered with nobody to vouch for it (seed 50154, `bug_all_other_voters_gone`)

**Symptom.** A restored store failed on the first heartbeat, for having lost entries that it acknowledged. It could as well
have voted with them forgotten.

**Cause.** Recovery asks the voters of the newest descriptor that it can hear of, and excuses those that are gone. The backup
named two stores that had both left since, and the store was cut off from the directory. So it asked nobody.

**Fix.** At least one other voter must answer. If all really are gone, the range has no majority anyway.

### Two stale replicas vouched for each other (`bug_stale_pair`)

The range had moved from B to D while C was away. B was retired, and A restored from before the move. A asked C, excused B, and
the two forked the range. It had been reasoned out and left as a limit; a twelve-line script reproduced it at the first try.

**Fix.** A replica whose descriptor names a store that is gone asks *every* store, which answers from its directory if it has no
replica. The price is that such a replica also waits for a store that is down and has nothing to do with it.

### A sole voter's copy, started cut off (`TestSoleVoterThatWasToldOfOthersWaitsToFindOne`)

It waited three seconds for a cluster to find it, and then served alone. The command line is evidence that is not on the disk:
a node whose `--join` lists others now waits until it has found one.

### A promotion that nobody remembered was committed (`bug_promotion_forgotten`)

A commit index alone was not worth a write to the log. So if all three stores lost their unsynced state just after a range
gained its third voter, each came back counting two voters, and the new one could not stand in for either. The simulator had
been hiding this with a second's wait after it founded a cluster, which is now gone.

**Fix.** Applying a change of members writes the commit index to the log. What remains is the millisecond before two stores
have done so, in which the range does still have its old members.

### A cut-off replica looked recent for hours (`bug_recent_read_ahead_of_the_clock`)

"Recent" meant that `last` was within a second of the clock *or after it*. A scan that spans a range with a fast clock, or a
client that says it does, pushes `last` ahead. A recent read now also needs `last` to have risen within the second.

### A recovery answer meant for an earlier replica (seed 61737)

A restored store asked about an old replica, collected it, and was introduced to the range's present one, all in one boot. The
nonce was the boot's ID, so the new replica took a late answer to the old question. That answer had no record of what it had
acknowledged, so it stayed in the leader's term, and failed the store on the next heartbeat. The nonce now names the replica too.

### A stale leader refused a new member its vote (seed 52391, `bug_stale_leader_refuses_votes`)

**Symptom.** A range with two of three members up had no working leader for ever.

**Cause.** A leader that reaches a majority of its voters' stores answers a pre-vote with a heartbeat. This one had missed a
later term and a move. It counted a removed member's store, and had no heartbeat for the new member, of which it had never heard.

**Fix.** A pre-vote from a replica that is already in a later term is never put off.

### A merge that only a descriptor knew of stopped both ranges (`bug_merge_known_only_by_descriptor`)

**Symptom.** With two of three members up, the left range had a leader that never committed, and the right range had none.
It was seed 279 of e4257b0, once the second's wait at a cluster's start was taken out to see what that wait hid.

**Cause.** A and B committed a merge, B lost power before it had recorded that, and A was lost. To commit the entry again, C
had to take it, and so first freeze its right range (R8). But B's right replica knew from the directory that its range had been
merged away, and such a replica never finishes recovering (R19).

**Fix.** As for a removed voter: the descriptor names the merge's entry, and a replica that holds that entry commits it.

The wait hid one more thing (seed 17 there), [a forgotten promotion](#a-promotion-that-nobody-remembered-was-committed-bug_promotion_forgotten). That is fixed, and the wait is gone.

### A late rejection kept a learner from being promoted (seed 32442)

A rejection that arrived after the acknowledgement marked the learner as not accepting appends. Raft ignored it and sent nothing
more, so on an idle range the mark stayed. The same line was fixed in 30b0d99 before this seed was traced.

### One fast clock stopped a range's writes for an hour (seeds 176, 286, `bug_fast_clock`)

**Symptom.** Long after a clock was put right, every write got `BAD_BIRTH`.

**Cause.** The cluster's clock is a median, but two clocks cannot outvote each other. A leader an hour ahead raised the
range's horizon into the future, and a write born before the horizon is refused.

**Fix.** A leader that is ahead of most of its peers raises no horizon. That leaves the case in which most clocks are wrong, so
`BAD_BIRTH` now names a birth that would do, and a client whose write is not in doubt uses it.

### A snapshot's view leaked when the store closed (seed 95)

A worker pinned the data and posted it to a loop that never ran again, so closing the engine failed. The transfer now owns the
view from the moment that it is pinned.

### A new store's folder was never synced (seed 10905, `bug_first_start_killed`)

The first start was killed between making the folder and syncing its parent. Later starts found it there and synced nothing
above it, so a power loss took the whole store. Every start now syncs both.

### A staged file that could not be removed stayed for good (seed 139367, `TestFileThatCannotBeRemovedFailsTheEngine`)

A disk error hit the removal of a discarded snapshot, and was only logged. The file had no owner and was outside the budget until
the next start, which might never come. It now stops the store like any other failure of the disk, and the start sweeps it up.

### An idle range forgot a follower that had lost its copy (`bug_idle_range_forgets_a_follower`)

Found by a script for R19, not by the storms, whose ranges are never idle for long.

A store came back from a backup that was older than one of its ranges. For the leader, that follower still matched the
whole log, so it greeted the new boot with one heartbeat and went back to sleep. If that heartbeat was lost, or reached
a replica that was still recovering and dropped it, nothing else ever came: an uninitialized replica knows no members to
ask. The range stayed on two copies until its next write, and nothing said so.

A leader now stays awake for a follower whose appends are not known to be accepted, as it does for one that is behind.
A rejection that comes late no longer marks a follower so, or that range would never sleep again.

## Found by using the commands

- **`seam init` on a wiped node with paused peers founded a second cluster** (`TestFoundingWithMissingSeeds`). See
  [membership.md](../decisions/membership.md#a-wiped-node-that-hears-nothing).
- **`/metrics` hung with the disk** (`TestProbesAnswerWhileTheDiskHangs`). The engine's metrics wait for a lock that is held while its
  manifest is synced. They and the free space are now read by one goroutine each, which a scrape waits for only briefly. `/readyz`
  also said that such a node was ready.
- **`seam check` said "OK: their replicas agree" of replicas that it had not seen** (`TestNodesDown`). It now says `PARTIAL`. It still
  exits with 0 unless `--strict` is given, as a node being down is the business of `seam status`.
- **Certificates made for IP addresses gave a cluster that no client could use** (`TestAdvertisedHostIsOneThatTheCertificateNames`). A node on a
  wildcard advertised its host's name regardless. `seam init` and `seam status` were content, and every request then failed after 15 s.
- **`grpcurl` could not call the etcd API** (`TestReflectionDescribesEveryServiceWhole`). etcd's descriptors import each other by names that they do
  not have, and reflection passed them on as they were.
- **The gRPC server took malformed requests, and any number of streaming calls** (`TestMalformedHeadersEndOnlyTheirStream`,
  `TestStreamingCallsAreBounded`). See [etcd-api.md](../decisions/etcd-api.md#other-peoples-clients-and-hostile-ones).

## Found by reading

A reader who had not written the core went through it for what the storms cannot reach. Each test named here was seen to fail
without its fix, but for the last two, which were written with theirs.

### A copy from when the node was alone served the past (`TestCopyFromWhenTheNodeWasAloneGivesNoOldAnswer`, `TestSoleVoter*`)

**Symptom.** A node was backed up while it was the whole cluster, the cluster grew, and the copy was put back. A current read
on real nodes returned a value that had been overwritten. The simulator takes its backups only once there are three voters.

**Cause.** R19 asks the other voters, and that descriptor names none. So recovery was over at once, and the replica elected
itself, confirmed its own reads, and would have acknowledged writes.

**Fix.** A range's only voter asks every store that it knows of for a newer descriptor, and gives a cluster three seconds to
find it. If it hears of one later, its store stops and is rebuilt.

**A limit.** A copy that knows of no other node, has none in its `--join`, and is cut off for those seconds, serves as a cluster
of one until it is found. From inside, it is one.

### Old gossip excused a voter from R19 (`TestSavedRecordsAloneReplaceNobody`)

A store counts as gone while a later one holds its address, and a node starts from the records that it saved. Suppose that B
is wiped, C is backed up, and B gets its old disk back and catches up. Once C is restored it takes B for gone, until gossip
says otherwise. It could recover on a lagging A's word alone, and the two would lack what B and C had acknowledged. The wrong
"gone" was reproduced; the loss is reasoned. Now only a store that this run has seen alive replaces another.

### An idle range refused reads at some timestamps (`bug_advance_that_came_to_nothing`)

A leader proposed no entry to raise `last` if it had already proposed a later time. But an entry raises nothing if a Freeze, or a
split that takes its keys, gets in first. Reads up to that time then failed at every replica until something else raised `last`.
Only an entry that is yet to be applied is now counted on.

### A slow sweep never finished (`bug_gc_slower_than_its_threshold`)

Every restriction voided the sweep under way, a higher horizon included. With a short `history.keep` the horizon rises every five
seconds until a sweep finishes. So a range whose sweep took longer kept its span deletes, was never counted, and could not split.
What was garbage at a lower horizon still is, and the sweep now goes on.

### No large snapshot arrived at a low `snapshot.rate` (`bug_snapshot_slower_than_its_timeout`)

The pause for one chunk was longer than the receiver waits. Chunks now shrink with the rate, and the pause is bounded.

### A read error left a round's calls unanswered (`TestCallsAreAnsweredWhenThe*CannotBeRead`)

A store that cannot read its log or its engine stops in mid-round, and answers what it holds as it closes. But the calls that
the round had in hand were in no list any more. Each now stays where closing finds it, or is reported as unknown.

### Pebble panicked if its folder could not be synced (`TestFolderThatCannotBeSyncedFailsTheEngine`)

It syncs the folder as it starts a write-ahead log, inside a commit. The engine now fails instead, as it does for the log itself.

It also panicked if that sync failed as it switched to a new manifest (`TestAnySyncOfTheFolderOrAManifestMayFail`). Pebble now
hears of no such failure, and a failed engine changes nothing that recovery reads; see [failing-disks.md](../decisions/failing-disks.md).

### One bad command could set three stores aside (`TestCommandThatNoReplicaCanApplySetsNoStoreAside`)

Anything undecodable counted as damage to the disk. But what has passed its checksums is likely to be on every replica, so all
three would have started again empty. The node now exits instead, and leaves its store as it is.

### Setting a store aside deleted the one before (`TestSecondCopySetAsideSparesTheFirst`)

That copy might have been the last of some key. Each now gets a name of its own, and only an operator deletes it.

### A run without the witness left its counter behind (`TestRunWithoutItsSyncCounterLeavesNoCounter`)

The disk went on and the counter did not, so a copy from just before that run would have been trusted. The data folder now notes
where its counter is. A run that cannot raise it deletes it first, and does not start if that fails.

### Many span deletes kept a range from sending snapshots (`TestSpanDeletesOfAnySizeTravelInChunks`)

They all went in the offer. 8,192 of them with keys of 4 KiB exceed the largest frame, and a merge adds two ranges' together, so a
limit on writes would not have been enough. They now travel in chunks, like the data.

### A bit flipped between two nodes was stored (`TestAnyFlippedBitEndsTheConnection`)

With `--insecure`, only a snapshot's data had a checksum beyond TCP's: not log entries, votes, or a snapshot's header. Every frame
now has a CRC32C, and a bad one ends its connection. Gossip's own streams are not framed, and have none.

### The cache kept history that a clear did not find (`TestClearingASweptSpanForgetsItsHistory`)

A sweep leaves a deleted key's versions in the cache, and clearing a span with nothing left on disk did not void them. No replica
could read them, since data returns to a cleared span only by an install, which does. It was all that a review of the cache found.
`TestReadsRacingWithEveryChangeAreExact` came of that review: it races reads at every timestamp with writes, span deletes, sweeps,
installs, clears and eviction, and failed with each of three of the cache's guards taken out.

### Nothing bounded scans (`TestFloodOfScansIsBounded`)

Requests are admitted by their size, so one client could have 32,000 scans running at once, each with a goroutine and up to a
megabyte of answer. A few now run at a time, and those that would wait long are refused.

### Malformed messages crashed their receiver (`FuzzReceive`, `wire/check_test.go`)

Changing random fields of real traffic between three stores gave about a dozen different panics in 6,000 runs: a term that
overflows, a replica ID that Raft reserves, a snapshot with no voter, and entries with a part missing, which would have crashed
every restart too. No store sends these. They are now dropped (`wire/check.go`), and 9,900 more runs gave none. A peer that lies
in good form is still believed.

### A client took any cluster's answers (`TestAnotherClusterAtTheSameAddressIsSentNothing`)

If a node's address passed to another cluster, the client read and wrote there. It now checks the cluster's ID before it sends a request.

### Nothing bounded the bytes of current reads (`TestLargeReadsAwaitingConfirmationAreBounded`)

A read is done first and confirmed afterwards, so 64,000 requests of a few bytes could each hold a value. They now share a limit.

### Overload widened the client's windows (`client/window_test.go`), and starved stores lost their leaders (`TestDelaysEarnSlackForAWhile`)

See [overload.md](../decisions/overload.md).

### A new replica ignored the request to take over (`TestYoungClusterSpreadsAsItSplitsAndNoTransferFails`)

It had not applied its promotion yet, and its range paused for 400 ms. It now waits until it has. [scale.md](../runs/scale.md) has this and the next two.

### A hot key's replays took quadratic time (`TestReplaysOfAHotKeyShareOneSearch`)

After an outage of 7 s they held every replica's worker for up to 3 s more. Those of one batch now share an index.

### Repair was not paced (`TestRepairIsPaced`)

Every range of a dead store added a learner at once. A store's leaders now fill at most 48.

### A current read could wait for the next tick (`TestReadThatFindsNoVoterPromptIsAskedAboutWhenOneAnswers`)

With peers half a millisecond to a millisecond away, a read that came while both owed an answer was counted on neither, so their
answers began no round for it. Unless another read followed, it waited up to 100 ms. It now counts on both.

### A small `Txn` could ask for any amount of memory (`TestTxnCannotMultiplyAValueWithoutBound`)

The limit of 128 operations is for each path, so nested `Txn`s of a few kilobytes named one value of 1.5 MiB 720 times, and were
answered with over 1 GiB, encoded on a worker. A larger request would have ended the node. The limit on a `Range`'s response now holds
for a `Txn`'s too, and only one with a few reads is answered on a worker.

## Found by drills, models and large clusters

### A small disk that filled fast stopped its store for good (`disk-one-full`)

Once `disk-one-full` really filled its 512 MiB, it failed one run of two. The reserve did not hold: the disk reached its last block, a write to the
engine's log failed, and the store could not reopen, having no room to flush what it recovered. The other nodes served every request and the cluster
became whole without it, but the drill could not read back through that node. The logs show compactions and the Raft log's spare files each
running into the end of the disk. And when a compaction gives up, its room returns for a moment, and the replicas that are behind take it.

Four remedies were tried, each on top of those before, three runs at once. None was enough.

| remedy | passed |
| --- | --- |
| memtables of a 256th of the disk (from here on, a 128th) | 0 of 3 |
| compactions stop with 24 MiB left | 1 of 3 |
| spares leave 64 MiB alone | 1 of 3 |
| room counts only after 3 s, and is looked at every 50 ms | 1 of 3 |

Watching the files' sizes five times a second showed what they missed: tables grew by 50 MB *after* the store had stopped taking entries.
A replica that catches up logs faster than it applies, so the space was already spent. **The fix** is all four, and to count that debt:
the memtables, and twice the entries that are not yet applied. Guessing the debt from the log's recent growth passed 5 of 6 runs in each of two
forms (and 0 of 6 with a slip of mine, by which it never fell). Counting it passed 8 of 8, with at least 8 MiB always free. A store also stays
"full" while it is catching up, as it had flapped.

### Compactions that a full disk refused kept memory (`TestCompactionsLeaveTheLastOfTheDiskToFlushes`)

Found by reading that fix. Pebble retries a failed compaction at once, and one that is refused before it writes fails quickly: 3,300 times a second, on
a disk in memory. Each try left the janitor an iterator of 39 KB until the next `Tidy` but one, and left its table's name in a map until the next write to the manifest.
With no `Tidy`, the heap grew by 775 MB in 6 s. Now neither is kept, and it does not grow.

### Those retries took a core (`TestRefusedCompactionIsNotRepeatedAtOnce`)

They did for as long as a compaction was due and the disk had under 384 MiB free (3/64 of a small one). After a failure, compactions
now wait for the next `Tidy`, so about a second. [failing-disks.md](../decisions/failing-disks.md#waiting-for-room) has this and the next.

### A node that started on a full disk hung in Pebble's `Open` (`TestDiskMayFillAtAnyWrite`, `TestNodeThatStartsOnAFullDiskWaitsForRoom`, drill `disk-full-start`)

`Open` retries its flush for ever. With 64 KiB free the node took 0.6 of a core and about 230 MiB, did not answer `/metrics`, and ignored SIGTERM.
A failed flush now fails the engine, and the node runs without a store until there is room.

### A moving range's parts all followed it (`TestPartsOfAMovingRangeDoNotCrowdItsGoal`)

Over a thousand went to the same three stores, and loading 300 servers failed. [scale.md](../runs/scale.md) has this and the next.

### A store took snapshots until it refused every write (`TestSnapshotsAreRefusedBeforeWritesAre`)

Each ingest adds to L0. Large snapshots now wait from half the depth at which writes are refused.

### The etcd API's responses went stale behind the client's window (`TestBandwidthIsGaugedOverSomeTime`, drill `overload-etcd`)

An overloaded node answered in time, and the answers waited for a window that never grew. [overload.md](../decisions/overload.md) has this and the next.

### `malloc` kept large blocks, and a node passed `node.memory` by 44% (drill `overload-large`)

It showed only with many cores, as glibc has an arena for each thread.

### A `Txn`'s compares could see the past (`TestComparesAreCurrentThoughTheRangeIsSerializable`)

A transaction that wrote nothing, and whose reads were all `serializable`, was answered by a follower, compares included. etcd does
that too, but not if it holds a nested transaction, and Seam did. `TestAgainstModel` had passed for as long as it existed, and failed once in a
full run of the tests, when a follower happened to be behind. A transaction with any compare is now current.

## A few kilobytes of writes could exhaust all three replicas (`TestSmallWritesCannotMultiplyAValueWithoutBound`)

A write that stores a value again, or keeps it in its record, is a few bytes in the log and up to 1.5 MiB when applied. A thousand took each
node of 512 MiB to 5.7 GB, and a restart would apply them again. An entry now stops at 4 MiB of such work. See
[hostile-writes.md](../decisions/hostile-writes.md), also for writes with unknown fields (`TestWriteWithUnknownFieldsIsRefused`).

## A jump of two clocks refused follower reads for an hour (`TestJumpOfMostClocksIsFollowedOnlyIfItLasts`, `TestNothingAgesByAJump`)

See [clocks.md](../decisions/clocks.md).

## A healed zone made healthy nodes look silent (`TestStoresThatWereCutOffAreNotBelievedAtOnce`, drill `zone`)

`seam status` then called ranges unavailable that were not. See [membership.md](../decisions/membership.md#what-a-returning-zone-says).

## A current read could wait for a stalled voter (`TestReadThatCountsOnAStalledVoterTurnsToTheOther`)

A read counts on one voter, and the other is asked at most once a millisecond, by whichever read comes next. If the first had just stalled and no
read came, it waited up to 100 ms for the tick. While any read has gathered unasked, the control loop now looks every 3 ms.

## Flushed memtables were kept under heavy writes (`TestJanitorKeepsFewMemTablesThoughNobodyTidies`)

`overload-large` took up to 731 of its 512 MiB. The janitor's iterators each kept the memtables of their time until a `Tidy` that came late.
They are now also closed as writes go by ([overload.md](../decisions/overload.md#large-values-memtables-that-nobody-read)).

## A pause could leave etcd's client stuck behind the limit on streams (`TestRefusedRequestIsSkippedOrReset`)

Under overload, calls that waited in the client for a stream never cleared, and idle nodes served a sixth of their peak.
The limit is lifted at the first refusal ([overload.md](../decisions/overload.md#the-etcd-api-a-queue-for-streams)).

## Asking every store cost the square of the cluster (`TestSurveyOfAThousandStoresNeedsThemAllAndCountsThemOnce`)

A recovering replica went over all the stores again for each of their answers. The simulator's 1,000 nodes never finished
([scale.md](../runs/scale.md#the-simulator-at-1000-nodes-gave-no-verdict)).

## A wide read connected every node to every other (`TestWideCountMeetsFewNodes`)

At 1,014 nodes that failed the check `recovery`. Such reads are now relayed ([scale.md](../runs/scale.md#every-node-reads-every-range)).

## Balancing never rested under skewed load (`TestSteadyLoadMovesLittle`)

Data was moved for one busy store, whose load was a hot key's or a restarting teammate's ([placement.md](../decisions/placement.md#coming-to-rest-under-load)).

## The log's upkeep could run away, and fill the disk (`TestLateMaintainDoesBoundedWork`)

On a saturated disk each upkeep made the next one longer, and the engine kept every replaced table meanwhile. Loading 60 million accounts
filled a disk of twice their size. See [sixty-million.md](../decisions/sixty-million.md).

## Memory that `node.memory` did not bound (`TestSlowFollowersHoldFewUnappliedEntries`, `TestConnectionsAreBounded`, `TestResponseIsBoundedByTheNodesMemory`)

A follower that logged faster than it applied kept the difference in memory, a node took any number of connections, and one response could be larger than the node.
[Each now has a bound](../decisions/overload.md#three-more-bounds-on-memory).

## Two survivors traded leaders that a third was due (`TestSurvivorsTradeFewLeadersThatAreDueElsewhere`)

After an uneven failover they kept evening out between themselves, though the lost node was back and would take those leaders anyway.
The drill `sleepers` found it. See [placement.md](../decisions/placement.md#leaders-that-are-due-elsewhere).

## One restored disk forked a range (`bug_restored_disk_meets_stale_voter`, `bug_third_voter_forgotten`)

A restarted replica asked the voters that it remembered, and they were not always the ones that knew better. The rule was
[replaced](../decisions/returning-disks.md).

## A move had four voters for a moment (`joint_change_outlasts_a_zone`)

Losing the zone that two of them shared stopped the range, and so did a disk that was replaced twice. Voters now change jointly.
## One flipped bit lost data on all three replicas (`TestDamageNeverLeavesAHole`, `copy_is_no_second_opinion`)

Pebble took a damaged manifest for a short one. The replica with the hole sent a snapshot, and the two outvoted the third.
In its write-ahead log, the same bit revived a range that had been merged away (`TestDamageNeverPassesForATornTail`). Other damage was never repaired, and
opening or closing could hang (`TestOpenEndsWhicheverOperationFails`, `TestInterruptFreesAWriterThatWaitsForCompactions`).
See [damaged-disks.md](../decisions/damaged-disks.md).

## A repair replaced a store that was only out of reach, and kept one that was gone (`TestStormsWithABadDisk`)

The two ranked alike. The range ended with two of its three voters on one node's bad disk. A gone store now goes first.
## A current scan could show a later write without an earlier one (`scan_keeps_real_time_order`, `TestRealTimeOrderAcrossKeys`)

It read every range at the largest of their timestamps, and timestamps do not follow real time across ranges. See [scans.md](../decisions/scans.md).

## `seam del-range "$UNSET" "$UNSET"` erased every key (`TestDataCommands`, `TestOpenEndOfADeleteMustBeAskedFor`)

An empty bound meant an open end, in the command and in the Go client. Both now want it asked for by name, and the command says how many keys went.
An empty `--request-id` was a trap of the same kind, since it silently named nothing, and is refused too.

## An etcd page looked like the end of its list (`TestCountIsWholeWhateverTheLimit`, `TestAgainstModel`)

With a limit, `count` stopped at the keys returned, which Kubernetes takes to mean that there are no more. And `RangeStream` sent the revision and
`more` only after the chunk that filled the page. The model test had been written to excuse the first, and did not try the second.

## A committed `Txn` could end in a retryable error (`TestResponseIsBoundedByTheNodesMemory`)

Its response was found too large only after the write. That is now `Unknown`, with the revision in the message, in place of `ResourceExhausted`.

## JavaScript rounded the timestamps in JSON (`TestDataCommands`)

A number there is exact only up to 2^53, so a script that passed one back to `--at` read a slightly different moment. They are now strings.

## Clocks could expire a request ID, push time ahead and break scans (`TestNoClockExpiresARequestID`, `clock_pushed_by_a_reader`, `clock_fast_at_start`, `clock_left_in_the_future`)

A caller's word on a timestamp was believed, and so was a clock that had only one other to outvote it. The storms missed it: their clocks were wrong by an hour at most, and their
request IDs never expired. See [clocks.md](../decisions/clocks.md).

## An add applied twice (`TestNamedWriteThatOutlivesItsRecordIsRefused`, `TestRepeatedBatchEndsTheStream`)

Once because [its retry outlived its record](../decisions/request-ids.md), and once because [a proxy repeated its frame](../decisions/exactly-once.md).

## An unknown kind of entry was skipped (`TestReplicaHaltsAtAnEntryThatItCannotApply`)

Replicas of two versions would have differed in silence. See [halting.md](../decisions/halting.md).
## One node from another cluster erased a healthy one (`TestStoreFromAnotherClusterIsRefused`, `TestStormOfMistakes`)

A store did not know its cluster, and any descriptor with a higher generation counted as proof. This and the next six are in [identity.md](../decisions/identity.md).

## A reused address made a stopped store count as gone (`TestStormsWithAnOperatorWhoMakesMistakes`)

A restored node then did not wait for it, and a write that it held was lost.

## A founder with one other node in `--join` took itself to be alone (`TestFounderThatWasToldOfOneOtherNodeDoesNotServeAlone`)

The list was assumed to include the node itself. What the old copy then did could replace the majority's data (`TestHistoryOfAFounderThatServedAloneReplacesNothing`).

## A cluster captured new nodes at a dead node's address (`TestEmptyNodeThatIsSought`)

An empty node joined whoever greeted it first.

## A cloned machine forked a range (`TestOneOfTwoCopiesCountsForGood`)

Peers took whichever process had spoken last.

## `init` on two wiped seeds founded a second cluster (`TestWipedSeedsRejoinThoughInitIsRun`)

A founder waited to be found only if it had no company.

## A `--join` name that once led to the node itself was never dialed again (`TestJoinNameThatLedToTheNodeItselfIsDialedAgain`)

A name was assumed to mean one node for ever.

## Archival made one huge range, and filled a follower's disk (`TestArchivalWhileAFollowerIsAway`, `TestDeletedDataIsNotMoved`, `TestRequestRecordsSplitARange`)

Sizes counted only live data, though snapshots carry history and request records too. See [archival.md](../decisions/archival.md).

## Snapshots refused each other, or never finished on a slow link (`TestSmallSnapshotsDoNotStarveALargeOne`, `TestSnapshotsFinishOnASlowLink`)

They outgrew their estimates together, and more chunks were on their way than could arrive before their timeout.

## Span deletes, and scans of a trimmed queue, grew ever slower (`TestEachSpanDeleteWritesOneRecord`, `TestScanFromTheHeadOfAQueueCostsTheSame`)

Each delete rewrote all the earlier ones, and each scan stepped over all that they had deleted.
## A rebooted node was ready too soon (`unrecorded_words`)

`/readyz` waited only for the replicas that took themselves for voters. A power cut can lose the applied promotion, and a node may be given its vote while it is down.
A node that had just joined was then ready at once, and the next reboot stopped its ranges. Now every replica that had data at the start must have applied its record.

## A removal died with one other node (`TestRemovalIsKnownThoughAnotherNodeDies`)

`seam node remove` returned once the removed node and one other had recorded it. If both stopped before gossip spread it, a later survey waited for the removed node.
Three others now record it.

## A survey began again for ever (`survey`)

A survey starts over when it hears of a new incarnation, and it remembered only one for each replica. A learner that came back without its replica had one in its
last acknowledgement and another in its store's heartbeats. The two took turns, and the range stayed stopped with a majority up. A survey now remembers all that it has heard.
## Backups that were started beside a cluster replaced it (`TestCopyIsRefusedThoughItsOriginalHasMoved`)

A copy looked for its original only at the address that it remembered. Once the nodes had moved, as pods do, copies of all three ousted
the running originals, and the cluster went back to the time of the backup. A copy now asks the peers where its store is.

## The last copy of acknowledged writes was deleted as "fully replicated" (`TestDisownedStoreIsTheOperatorsToDelete`)

Healthy ranges were taken as proof about any store that had been set aside. That deleted originals which older copies had ousted, disks that turned up
after `seam range recover`, and all three stores of a cluster whose `CLUSTER` files were lost and whose nodes founded another. On a disk
that is three quarters full it took three seconds.

## A recovery erased a replica on a store that nobody had called lost (`TestRangeThatNoLiveNodeKnows`)

It asked the stores that `seam status` lists. After a power cut, a store whose node had started without its volume was not among them, so its range
was started empty, and the replica was cleared when the volume returned.

## Nodes from one machine image destroyed their new cluster (`TestCopiesOfAFolderThatNeverJoinedAreDifferentStores`)

The image had been started once, so all three had one store's ID. They ousted each other, the founder took itself for an old copy, and the only range
was set aside with an acknowledged write in it. A store that has joined nothing is now replaced unless its sync counter shows that it is no copy.

## A node that had lost its list of peers split the cluster (`TestOnlyTheFounderBeginsAHistory`)

With no replicas it knew of no other store, took itself for a lone founder, and began a history. A new node that joined it then kept both out for good.

## `drain` said that a node could be stopped, though a majority needed it (`TestDrainOfAStoreWhoseAddressHasPassedOn`)

Given the ID of a wiped store, it asked the ranges about that store, and then drained and released the new one at its address.
## A power cut was taken for damage (`TestCrashAfterCrashIsNeverTakenForDamage`)

Pebble begins a new manifest at each start, and now and then as it runs. It synced the file, made the marker that names it, and only then synced the folder.
A power cut could keep the marker and lose the manifest, and the sound store was set aside. The folder is now synced before a marker is made.

## A recovery had the damaged stores deleted (`TestDamagedStoresOutlastTheRecoveryThatGaveUpTheirWrites`)

Two stores were set aside for damage, and `seam range recover` rebuilt their ranges from a third that was behind. The ranges were then fully replicated, so both
folders were deleted, with the only copies of acknowledged writes. A rebuilt range now releases nothing that was kept.
## A node with no replica kept its own time (`TestNodeWithoutReplicasHasTheClustersTime`)

It exchanged no heartbeats, so nothing outvoted its clock. With that 700 ms fast, every write through its etcd API was refused as born ahead of the clock, and
`seam get --at -1ms` asked it for the future. Every store now keeps in touch with two others.

## A survey could miss a retired node's successor (`survey`, `TestMarkBringsTheStoresThatWereKnown`)

Two stale voters that had heard of the third's retirement, and not of the store that replaced it, found nobody to ask and revived the range. The script showed it with 8 seeds of 60.
Real gossip carries both facts in one message, but `seam node remove` also tells three nodes directly, and told them only the first. It now names all the stores that it knows.

## A split crashed a store whose right half had halted (`TestSplitFillsAReplicaThatHasHalted`)

The right half had heard from its leader, and met an entry that it could not apply, before its store applied the split. The table of Raft's phases had no way
from halted to installing. It was found by reading that table against its callers; no seed reaches it, since the simulator makes no such entries.

## A node behind slow links kept its leaders (`TestSlowLeaderLeavesABusyRange`, `TestVerySlowLeaderDoesNotWaitForItsRangeToSettle`)

Five seeds of a long run made no progress with one node about a second from the others. A leadership transfer gave up after 400 ms, but on a busy range it needs a round trip
for the follower to acknowledge the whole log. And a slow store gave up only settled ranges, while a neighbor's attempts to merge, each of which timed out, kept one unsettled.
The timeout now grows with the leader's distance from its nearest peer, and a store that is very slow gives up any range at once.
## A damaged backup declared its original gone (`TestDamagedCopyAtItsOldAddressSparesTheOriginal`)

A node that set a store aside took its own address for proof that the store was its own. The original had moved, and a damaged backup was started at the old
address. The healthy original was declared gone and set aside, which two such backups would do to a majority. The node now asks its peers whether the store has run since.

## A node was retired on another cluster's word (`TestCommandsHearOnlyOneCluster`)

Each question of an operator's command went to the first endpoint that answered. When the first one stopped and the second was in another cluster, that cluster's ranges confirmed
that they had no replica on the node. `seam node remove` marked it gone and said that it could be shut down, though it was one of its ranges' last two. A command now hears one cluster only.

## A passing read error set a sound store aside (`TestPassingErrorOnTheClusterFileSetsNothingAside`)

One `EIO` made `CLUSTER` count as missing. Shared storage could do that to every node at once. The file is now read five times, and again once the store has opened.

## A recovery chose badly (`TestSurvivorIsTheOneWithTheBestLog`, `TestRecoveryWaitsForStoresThatItsEndpointHasNotHeardOf`)

Survivors were ranked by what they had applied, so a learner could win over a voter whose log held later, acknowledged writes. They are now ranked by their logs.
And members that the endpoint had not heard of were never asked, and counted as lost, so a range with a majority could be rebuilt from its third replica. That is now refused.

## The last copy of a replica was deleted (`TestCopyOutlastsARecoveryOfItsKeys`, `dispute_keeps_a_copy`)

The copy of a diverged replica went as fully replicated even if its range had since been rebuilt, perhaps empty. It now stays.
And removing a node, for any reason, ended its ranges' disputes and cleared its replicas, though one might be the only right one. Such a replica now keeps a copy first.

## One monotonic clock moved the cluster's time (`TestNoMonotonicClockMovesTheClustersTime`)

The floor under the cluster's clock ran on every store's monotonic clock, and the highest was believed. [clocks.md](../decisions/clocks.md#a-monotonic-clock-that-is-wrong) has the fix.

## A store told others that it had left, and not who succeeded it (`TestStoreTellsNobodyThatItHasLeftWithoutItsSuccessors`)

A greeting tells a store its own record alone, and it passed that on. Stale voters that heard only this could survey without asking the range's new members.
Several commands [had the same gap](../reviews/changed-fault-tests.md#when-a-survey-was-found-to-depend-on-the-order-of-news).

## The loser of two inits was told to rejoin (`TestRivalFounderWaitsForTheClusterThatIsBeingFounded`)

For a moment between hearing of the winner's new cluster and joining it, a node told the loser that some cluster was looking for it. So `TestRacingFoundersMakeOneCluster` failed
now and then, with "may belong to a cluster already". A node that has promised itself to one founder now has the others wait, unless it was sought before that promise.
## A rebooted node was ready though it lacked a replica (`ready_without_a_right_half`)

It asked only the replicas that it had. A snapshot had carried one past a split, so it was a voter of a right half that it did not hold, and that had not recorded its restart.
The next node's reboot then stopped that range. The simulator found it in one of 800 seeds, once a lasting fault rebooted nodes in turn and left the last one down.
A store now accounts for every key that it held when it started.

## `remove --force` declared a majority gone (`remove_needs_proof`)

A node was asked just after its restart, before it had replayed its log. Its replica still showed it as the only voter, so both of the other two were declared gone,
and the range was lost. Two seeds of 84,500 found it. A replica now reports the changes of members that it has logged and not applied, and vouches for nothing while it is two behind.

## A node crashed after it had set its store aside (`TestRoutesMayBeForgottenWhileACallWaitsOnALateNode`)

It made its own client forget all routes. A call that was waiting on a late node then looked up its route again, and took for granted that there was one. `TestStormOfMistakes` found it.

## Copies that started out of reach ousted their originals later (`TestCopyThatFindsItsOriginalLateGivesUp`, `TestCopyOfAWholeClusterStaysApart`)

A copy looked for its original once, for half a second, and an original believed anyone who said that it was ousted. [copies.md](../decisions/copies.md) has the fix.

## Silence declared a healthy store gone (`TestDamagedCopyThatNobodyAnswersSparesTheOriginal`)

A damaged backup at its old address took half a second without an answer for proof that it was no backup. It now waits for a peer.

## A recovery cleared the survivors that it passed over (`TestSurvivorsThatArePassedOverAreCopied`, `TestReplicaThatARecoveryPassesOverIsCopied`)

A diverged replica lost to any sound one, however old, and was then cleared. Each replica that is not chosen now saves a copy first.
## A drain wrote to a buffer that an iterator was copying (`TestDrainWritesNothingThatAnIteratorReads`)

The drain kept scratch space inside the list of changes, and an iterator copies that list without waiting for the drain. The iterator never used the field, so no answer was wrong.
But a node that was built with the race detector stopped within seconds of a storm's start, which hid any other race. The scratch space is now the drain's own.
## A new leader dropped a sound voter for a store that it had not heard of (`TestNext`)

A node set its store aside and came back as a new one, which was made a learner. Leadership then moved to a store that gossip had told of neither event. It took the learner to be
in a zone of its own, and gave up its own vote for it. Two of three voters were then on one bad disk, and the range was lost with the second. Such a promotion now waits for the gossip.

## A folder from before Seam's own Raft was called corrupt (`TestRecordsChangeOnlyWithTheFormatVersion`)

Log entries lost their type, and messages between stores were renumbered, but no version was raised. A node that was started on the previous build's folder said "the record at position 306
is malformed", which a node with peers takes as a reason to set its store aside. The versions of the log, the store and the peers' protocol are now raised, and a test ties the log's records to its version.
## A leap of the monotonic clock expired a request ID early (`TestLeapOfTheLeadersMonotonicClockExpiresNoRequestID`)

An ID is forgotten once both the range's marks and the cluster's clock say that it is old. A leap of the leader's monotonic clock made every mark old, and also put its view of the cluster's clock a second ahead
until its peers corrected it. An add that was repeated in the last second of `request.keep` was applied twice. The cluster's clock must now say two seconds more. Seed 139367 found it.

## The fault tests' proxy stopped accepting

In `wide`, five of 27 nodes stayed unreachable after the network had healed, and the kernel counted 525,000 overflows of a
listener's backlog. The address that timed out was a proxy's, whose loop ended at any error of `Accept`. It had probably run out of its 20,000 descriptors. It now tries again.
## A backup could still have its original set aside (`internal/node/clone_test.go`)

Four ways, each shown with nodes in one process. Two originals lost so are a range's majority.

- `seam range recover` on one restored backup declared the other two stores gone. When it could reach them later, they believed it. A store now doubts that word from a peer whose original it hears.
- A copy that had started once without peers, and was then found damaged, passed for the store's last run. Its tenure was also left in `PEERS`, for the folder's next store to spread.
  A peer must now know the folder's own incarnation, and the tenure is dropped.
- A damaged copy of a running folder, with the same `--advertise`, declared the original gone though it answered at that very address. It is now asked.
- A damaged copy that had also lost `CLUSTER` asked nobody.

## Damaged stores were deleted on another cluster's word (`TestDamagedStoreIsNotDeletedOnAnotherClustersWord`)

With every file damaged, `CLUSTER` too, three nodes set their stores aside and were in no cluster. After `seam init`, the new and empty ranges were fully replicated, so all three stores were deleted.
A folder that is in no cluster now holds whatever it has set aside for the operator.

## The copy from a dispute was deleted by itself (`TestCopyFromADisputeIsTheOperatorsToDelete`)

A replica that leaves a dispute may be the only right one, and saves a copy for that reason. The mark that holds such a store did not cover the copies in it. Now it does.

## A leap of the clock ended a sole voter's wait (`TestLeapOfTheClockDoesNotEndASoleVotersWait`)

One seed in 90,000 restored a founder from a copy that knew of no other node. It should have waited three seconds for the others to find it, but its monotonic clock leapt, and it
answered a stale read after 90 ms. In another seed a pause of four seconds did the same, and the copy acknowledged a write alone (`TestSoleVotersWaitDoesNotPassInAPause`).
The wait is now fifteen rounds of 200 ms, and a leap uses up only one.
## Surveys waited for a node that had declined to join (`TestFounderLetsInOnlyANodeThatWouldJoin`)

A founder that is still alone notes the first node to which it gives the cluster's identity, since that node may be the only one to know what an old copy of the founder's disk has forgotten.
It did so even for a stranger at a reused address, which then declined. Every later survey waited for that store, so in seed 2000400071 a range that had lost a voter never served again.
A node in no cluster now shows its terms for joining in each hello. One whose terms rule the cluster out is not noted, and is no longer given the cluster's key either.
A node that asks the founder, and then follows the majority of its other seeds, is still noted; so is one that is wiped as it joins.

## A wiped machine's wrong clock outvoted a right one (`TestWipedMachineHasOneVote`)

Until its old store is missed, a machine that comes back as a new store has two votes on the time. An earlier fix covered only votes that all disagree. With the same wrong clock in both,
and only one other store to hear them, that store's clock went 720 hours ahead and stayed there. This was shown on the peer tables alone: on real processes a refused connection usually ends the old vote first.
A vote that would change the time now counts only once every earlier peer that agrees with it has been heard again, or has fallen silent.

## A backup from before a reboot passed for an heir (`TestRecoveredBackupFromBeforeARebootIsKeptOut`)

The usual backup is of a machine that is off. Copy and original then leave the same incarnation at the same count of syncs, and only that count was compared, however far the original had
got in its next incarnation. So the copy was an heir. After `seam range recover` on it, and with its original down, it had both other nodes set aside. A copy that had lost `PEERS` did the same, since
it named no predecessor at all. Two tenures that left one incarnation and do not name each other are now known to be on different lines, and an heir must be able to descend from the known tenure.

## A removed node's disk could remove the cluster (`TestRecoveredDiskOfARemovedNodeIsKeptOut`)

The disk of a node that had been removed by force was started apart, and recovered. It had all its syncs, so it was an heir, and its greeting had both other nodes set aside. So had that of a
new node which had joined it. A gone store's word now counts for nothing, and each mark names the process that took it from the operator.

## A recovered backup took the cluster back in time (`TestRecoveredBackupIsKeptOutThoughItsLostStoresAreGone`)

A recovery showed only by the stores that it had newly declared gone. If the real cluster had replaced those same stores, the backup passed for one restored disk. Its rebuilt range then outranked
the real one, and a current read returned the backup's value. A mark that an old copy took now keeps it out, whether or not it is news.

## A store that was removed and then damaged was released (`TestStoreThatWasRemovedAndThenDamagedIsNotReleased`)

A forced removal can give up writes that only the removed store has. Its node asked the peers only whether a later process had run the store, and so marked the folder for deletion. It now leaves that to the operator.

## A table in another's place passed for sound (`TestTableInAnothersPlaceIsFound`)

A table's checksums do not cover its name, and Pebble compares only its size with the manifest. With one table's file copied over another of the same size, the engine opened without
complaint and a scan found between one and four of five keys. Equal sizes are not rare: a store with values of 40 KB had 14 such tables among 194. On three real nodes, swapping one such pair
made follower reads give wrong answers within a second. As it opens, the engine now looks in each file that shares its size with another for the entry with which the manifest has the table begin.

## Two forced removals declared a majority gone (`TestForcedRemovalThatWaitsAsksAgain`)

`seam node remove --force` asked the stores once, and then tried for ten seconds to record its mark, while gossip still had the node as live. Meanwhile that node returned, the one
store that had been told of the command restarted, and a second command removed the third node. When the first node stopped again, the old answers were used. Each try now asks afresh.

## A replica's second copy overwrote its first (`TestSecondCopyOfAReplicaLeavesTheFirst`)

Copies were named by range and replica alone. A diverged replica that is overwritten by a snapshot keeps its ID, and would save the leader's data over its own if it were asked again after a restart.
That path was read, and the overwriting was shown with two requests for a copy. A later copy now has a name of its own.

## A call that expired before it was sent cost its connection (`TestPythonClient`)

On a starved machine the Python client was sent GOAWAY after a call with a deadline of 1 ms, in 9 of about 50 runs. Seam took the reset of a stream that was never opened for a
protocol error, as HTTP/2 says. It now ignores one, and 64 runs passed. That gRPC's C core sends such a reset is inferred from this; no packets were captured.

## `seam init` could return too soon (`TestCommandsTellAWipedStoreFromItsSuccessor`)

A test wiped a node as soon as `init` had returned, and the first range never found a leader. `init` counted three voters while the third was still joining, when the range needs
both of the first two. It now waits for the joint configuration to end. The cause is inferred from this and one like failure, and was not forced.

## Copies brought their word with them (`TestRecoveredBackupIsKeptOutThoughItsOriginalIsDown`, `TestNodeThatJoinedSinceTheCopyJoinsNoClustersTogether`)

The third review left four ways, found by reading, in which a copy could have originals set aside or a kept store deleted. [copies.md](../decisions/copies.md) has them, and the design that replaced the patches.
A forced removal was also recorded on one node only, and is now recorded on up to four.

## A new node joined a cluster to its fork (`TestBlankProcessTakesASideBeforeAnyVetting`)

A new node knew nothing to vet by, and had nothing to show when it was vetted. If its `--join` led to a cluster and to a recovered backup of it, both could admit it before the first news
came. It then passed on the backup's word that the originals were gone, and they were set aside. That happened in 1 of 11 runs, and in 5 of 8 with news held back for 600 ms.
A process that knows no peer's tenure now takes one peer's whole roster first. With the same delay, 8 runs of 8 passed.

## Two more recovered backups passed their vetting (`TestVet`, `TestNodeThatJoinedABackupWithNoListOfPeersIsKeptOut`)

One had been restarted 22 times in new incarnations, as in a crash loop. It no longer named the one that it shared with its original, and its high tenure made it an heir. The other had no `PEERS`,
and spoke through a node that had joined it. Both had originals set aside. The rules looked for proof that a tenure was a copy's. An heir, and whoever took an operator's word, must now be shown to follow the known tenure.

## An ousted original was recovered, and believed through a new node (`TestVet`)

A copy had taken a stopped store's place. The original was then started while its peers were down, and recovered. A node that had joined it brought its word to those peers, which knew the
incarnation that had taken it, and so were set aside. A word to an incarnation that has ended is now believed only from an heir, or from a process that is known already.

## An idle client read from a backup (`TestClientsWithNoConnectionKeepAwayFromARecoveredBackup`)

A client asked for a voucher only over connections that were open, and it closes them after two idle minutes. It then used a recovered backup at its dead original's address, though the other two
nodes were up, and current reads gave the backup's value in 3 runs of 3. It now connects to the nodes that it knows.

## Another store's table passed for sound (`TestTableOfAnotherStoreIsFound`)

Only tables that shared their size with another of the same store were compared with the manifest. With another store's file in place, the engine opened and returned that store's keys. Every table is
looked at now. That took 30 to 36 ms for 494 tables in the kernel's cache, and was not measured on a cold disk.
## One client against the others (`hostile`)

A client could take gigabytes of a node's memory, or shut the others out by announcing messages. [memory.md](../decisions/memory.md) has the ways, and the pool that closed them.

## A client followed a recovered backup (`TestClientsKeepAwayFromARecoveredBackupAtItsOriginalsAddress`)

The fifth review left this one open. [copies.md](../decisions/copies.md#clients) has the fix.

## Transactions kept scans, STM and `seam check` waiting (`TestAgainstModel`, `TestSTM`, `TestRangeThatIsAlwaysHeld`)

Three bugs that the first outside tests of transactions found. None gave a wrong answer. [checking-transactions.md](../decisions/checking-transactions.md#what-it-found) has them.

## A table with no keys stopped a node for good (`TestDirectReaderOpensATableOfOnlyARangeDeletion`)
The direct table reader took a table with no filter to have no keys. Pebble writes a filter of no bytes instead, and the reader panicked on it, at each start too. A compaction leaves such a table
now and then after a replica has moved away. It killed 3 of 48 servers in four minutes, two of them in one copyset, so 101 ranges stopped. Found by [a measurement of scale-out](../decisions/new-load.md#from-12-servers-to-48).

## Steps that no coordinator sends stopped every replica (`TestStepsOutOfTurnStopNoReplica` and the two beside it)

Any client that may write one key could do each of these. The Go client and the etcd API never do.

- A single write and a transaction's step with the same nonce and birth shared a record, in two encodings. Reading one as the other failed the store as corrupt,
  on every replica and at every start. Their records now have different names.
- A Commit of a leg that its own Prepare had reserved left a hold that neither a restart nor a snapshot could load. Such a Commit is barred.
- The lists in a vote had no bounds, and are merged in quadratic time. One Commit of 580 kB took 7.9 s to apply. They are bounded by what a transaction can make.

## Span deletes in transactions were never collected (`TestOnlyASpanDeleteBeneathTheThresholdIsLate`, `TestALateSpanDeleteWritesFewRecords`)

A Resolve may add a tombstone beneath the GC threshold, so a collection that ran beside one drops none. But every transaction's tombstone counted as such, each had all the
range's tombstones saved again, and none was subject to the limit on their memory. On one node with `history.keep=1s`, eight callers trimmed a queue of 100,000 keys by transactions for 30 s.
They fell from 695 to 174 a second, and the node took 33 s of CPU and 1.7 GB. Now they keep up 510 to 870 a second, with 6 s and 0.28 GB (one run each, on a busy machine).

## A client stopped asking witnesses for good (`TestShunnedWitnessesAreAskedAgain`)

A node asks to be avoided while it catches up after a restart. The client then asked it nothing as a witness, and so never heard that it had caught up, unless it had other
requests for it. With both followers restarted, every current read took two round trips. Choosing a witness now has such a node pinged, as choosing a replica does.

## Gathered batches were not charged to their connection (`TestGatheredBatchesStayCharged`)

Reading a frame gave back the charge for the one before, though gathering still held it. A large batch with a small one behind it thus counted for nothing, also while the reader waited
with it for a client that did not read its words. The frames in hand are now weighed together, and stay charged until the next gathering.

## Conditions on overlapping spans stopped a worker (`TestSpansThatOverlapVoteAsEachWouldAlone`)

Each span with a condition was read by itself while the entry was applied. A valid transaction with 127 of them over the same 500,000 keys took 20 s, and its node was reported as not answering.
Each key is now read once, and it takes 0.8 s. The test checks the answers, not the time.
## A limited certificate changed keys outside its prefix (`TestLimitedCertificateCannotFinishAnothersTransaction`)

It could list the holds on its own keys, and a hold names its attempt's nonce. A Resolve is checked by the key that it is sent to, but acts on all of the attempt's holds in the range.
So where another's transaction held one key in the prefix and one outside it, the limited client could commit or drop the second. In the test it gave that key a value that was never committed.
An Inquire would likewise have given it the values that the transaction read. The nonce is the only secret that a transaction has, so a limited certificate may no longer list holds.

## Sound requests filled a node's memory (`costly`)

These are one node's resident MiB with `node.memory=512MiB`, under one client with one or two connections. Each figure is one run.

| requests | before | the cause | now |
| --- | --- | --- | --- |
| Slow scans, among writes of 1 MiB or 30 KiB | 1,036; 2,351 | Each of 4,096 waiting scans had a view, with its own copy of the writes that Pebble did not have yet, and the block buffers of some earlier scan. | 380; 418, the worst of three runs |
| Closes of 60,000 attempts | 3,160 | A Close was answered at once and proposed later, so it was in no budget. | 218 |
| Prepares of 60,000 steps, and then of 1,000 | 1,231; 977 | Requests and holds were charged for their encoding, which is 4 bytes for a step that takes over 100. | 215; 224 |

Waiting scans now keep their views up to 16 MiB, and the rest pass the gate again when their turn comes. To pin none of them was tried first. It failed `TestReadsDuringSubsumptionAtEveryInterleaving`,
which requires that a scan that arrived before an install is answered. The copies were at first taken for the whole cause, and the bound passed two runs. A third reached 963 MiB, and a heap profile
showed 86% in buffers for blocks, which pooled views carried from scan to scan. The buffers now have a pool of their own, so only running scans have any.

The same runs shut others out in two ways. One stream's scans filled the queue, so streams now take turns in it (`TestScansOfOneCallerDoNotKeepAnotherWaiting`); the etcd API's callers count as one.
And `seam check` failed for as long as a client kept taking holds with the longest patience, since each of its tries met new ones. It now repeats a read at the same timestamp (`TestAReadThatWasKeptWaitingIsRepeated`).
## Two full stores passed their leaders to and fro (`TestFullStoresHandOverToASlowOneWithRoom`)

A full store hands over its leaders if some voter has room, but drew the successor from all voters, and preferred a full one to an avoided one. With two stores of a range full and the third avoided,
the simulator had an election in each range every second, for as long as it ran. A voter with room now always goes first. `TestAnyRangeConvergesAmongSlowStores` looks for other such loops.

## A search for a split key read its range's holds (`TestSplitSearchSharesNoHoldsWithItsWorker`)

The search runs in the background on a copy of the range's state, which shared the table of holds with the worker. It read only their size, so the worst outcome was a poor estimate, but it
stopped a node that was built with the race detector. The size is now taken on the worker. Found by a storm on such nodes.

Two more were found afterwards. A listing of holds copies up to 1,024 of them on the range's worker, and a flood of listings kept that so busy that the node served no write and said that its disk did not answer.
A range now rests after a large listing. And one connection's attempts to change ranges wrote 69 MB of log in five seconds. Those of callers who are no admins are now logged at a bounded rate (`TestRefusedActionsCannotFillTheLog`).
## A new client paid into another cluster (`TestNewClientFollowsTheClusterThatTwoEndpointsName`)

A client that was given no cluster's ID took that of the first endpoint to answer. In a storm, another cluster had one of three addresses for a moment. A new client chose it, and had a transfer
acknowledged there, which its own cluster never saw. Storms could not find this until their callers of transactions began to die and be made anew.

A new client now asks a second endpoint, and refuses a node that no other agrees with and some other contradicts. That costs one more connection when it starts, and up to a second if all its other endpoints are silent.
Giving the storm's clients `Config.Cluster` would have passed the test too, but few users will set it. [Two cases remain](../decisions/irreversible-steps.md#what-cannot-be-decided).

## A recovery shut out the nodes that it was run for (`TestDamagedStoresOutlastTheRecoveryThatGaveUpTheirWrites`)

Two nodes set their damaged stores aside and joined as new ones, just after `seam range recover` had listed the survivors. They were not invited to its lineage, so they stopped, and
the command then waited for them for ever. A store with no replica now follows a later lineage, as it would if it joined a moment later.
## A recovery put a stray copy in its original's place (`TestRecoveryDoesNotJoinAStrayCopyToRealSurvivors`)

Two of four nodes were down. A backup of the third ran beside its original, and the fourth kept it out, as it should. `seam range recover` was pointed at the backup, reached the fourth node at
the address that the backup remembered, and invited both to one lineage. The range was rebuilt from the backup, and a read returned a value that had been overwritten. The original, which was running and
had not been named as lost, was left behind with the only current data, and was told to start with an empty folder. Deleting `FENCED` could not have helped, since a real node had changed lineage too.

The command had taken an answer under a store's ID for proof that the answer came from the same cluster. It now compares what the survivors know of each other before it invites or marks any.

## Removals did not see each other after a recovery (`TestRemovalsSeeEachOtherAfterARecovery`)

`seam node remove` asks the stores again after it has marked a node as leaving, in case another operator has done the same. That round named no lineage, so in a cluster that had been recovered it
dropped every answer, and found nothing wrong. Two of four nodes were left leaving, with too few to take their replicas. The round now keeps the lineage of the first.

## A spare node led clients to a stray recovery (`TestSpareNodeLeadsNoClientToAStrayRecovery`)

Any store with no replica followed a later lineage, so that one which joins during a recovery is not shut out. A spare node of the real cluster thus followed a recovered backup that passed its vetting,
and a client that had the spare among its endpoints read an overwritten value. Now only a store that was made in the last minute follows uninvited. It could as well have joined that lineage from the start.

## Open: a seed that does not settle

Seed 2000902816, at `e2f072d`, ends with "E is behind or ahead", though all three voters of that range show one applied index. No answer was wrong. A clone of a store was made shortly before, and a fourth node keeps an
old replica of the range. Whether the simulator follows the wrong twin or Seam fails to retire one is not known.
