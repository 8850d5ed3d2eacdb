# The bugs, and what became of each

Each file tells how a bug showed, what caused it, how it was fixed and which test shows it. A bug is fixed unless the last column names a part that is left, as [the README's known issues](../README.md#known-issues) do.
P numbers are those of [the list of promises](../docs/promise-list.md), and X numbers those of [the first list](first-promise-list.md). [bugs.md](bugs.md) has the earlier ones.

## Known at 59bf68e

F1 to F17 lost writes or gave wrong answers with no restored disk, and F18 to F32 with one. F33 to F53 are hangs, collapses and full disks. F54 to F61 are what one caller could do to the others.

| | | left |
| --- | --- | --- |
| F1 | [A vote for a log that was not yet durable](f01-votes-for-an-unsynced-log.md) | |
| F2 | [One client's steps made the replicas differ](f02-steps-out-of-turn.md) | |
| F3 | [A write that failed cost the store](f03-failed-write-cost-the-store.md) | |
| F4 | [Etcd's STM and make-mirror missed acknowledged writes](f04-revisions-for-other-keys.md) | |
| F5 | [The documented retry paid twice](f05-repeat-that-read.md) | |
| F6 | [A span delete was taken for a piece of another](f06-span-delete-pieces.md) | |
| F7 | [Stale sectors of a table gave wrong values](f07-stale-sectors.md) | |
| F8 | [After one replica went wrong, the only right one was overwritten](f08-right-replica-overwritten.md) | |
| F9 | [A wrong replica went on serving](f09-wrong-replica-goes-on-serving.md) | |
| F10 | [One wrong clock moved the cluster's time for good](f10-one-clock-moved-the-time.md) | |
| F11 | [A repeat that was made in time applied again](f11-late-repeats.md) | |
| F12 | [A node that woke from a pause judged reads by a clock that stood still](f12-waking-node.md) | |
| F13 | [A node spoke for the time before it had met a peer](f13-wrong-clock-at-start.md) | |
| F14 | [A repeat of a paid transfer was refused](f14-refused-while-held.md) | |
| F15 | [A deleted span was said to have been empty](f15-span-with-previous.md) | |
| F16 | [A padded counter had a wrong total](f16-padded-counter.md) | |
| F17 | [A command failed after its write had applied](f17-exit-codes-after-a-write.md) | |
| F18 | [An old disk that was its range's only voter](f18-sole-voters-old-disk.md) | |
| F19 | [A recovery lost writes that it did not show](f19-recovery-and-transactions.md) | |
| F20 | [`seam init` on a wiped node](f20-init-on-a-wiped-node.md) | |
| F21 | [A damaged store was gone without its successors](f21-damaged-store-without-its-successors.md) | |
| F22 | [An ousted original in a wide quorum](f22-ousted-original-in-a-wide-quorum.md) | |
| F23 | [A snapshot of a left half cleared the last copy of the right](f23-last-copy-of-a-right-half.md) | |
| F24 | [A recovery rebuilt what it had not shown, and reused timestamps](f24-recovery-as-shown.md) | |
| F25 | [Two doubtful disks were each excused](f25-two-doubtful-disks.md) | |
| F26 | [Clients followed the wrong side of a recovery](f26-clients-and-the-two-sides.md) | |
| F27 | [A known node brought word from copies](f27-known-node-brings-word-from-copies.md) | |
| F27 | [A new store followed a recovery that had not invited it](f27-new-store-followed-a-stray-recovery.md) | |
| F28 | [Operators' commands mixed the answers of two lineages](f28-commands-mixed-two-lineages.md) | |
| F29 | [Restarts with no network split the cluster](f29-restarts-without-a-network.md) | |
| F30 | [One stranger's word stopped a whole cluster](f30-stranger-fences-a-cluster.md) | |
| F31 | [A restored disk that never rejoined](f31-restored-disk-never-rejoins.md) | |
| F32 | [Two forced removals waited for each other](f32-forced-removals-wait-for-each-other.md) | |
| F33 | [Deleting filled the disks](f33-deleting-filled-the-disks.md) | `no-room-to-compact` |
| F34 | [A slow follower took snapshots for ever](f34-slow-follower.md) | |
| F35 | [Transfers never got over an outage](f35-backlog-of-an-outage.md) | |
| F36 | [One burst on nearly empty accounts was a livelock](f36-nearly-empty-accounts.md) | |
| F37 | [With slow disks, nobody was elected and no write was acknowledged](f37-slow-disks.md) | |
| F38 | [A leader whose disk hung was never replaced](f38-hung-leader.md) | |
| F39 | [Two flipped bits took the majority from every range](f39-two-flipped-bits.md) | `two-stores-cannot-open` |
| F40 | [A disputed range was never repaired, and stopped for good after two restarts](f40-disputed-range-is-not-repaired.md) | |
| F41 | [One version that made no sense ended all three nodes](f41-senseless-version.md) | |
| F42 | [A voter with a full disk was never filled](f42-full-voter-behind-a-stale-neighbor.md) | |
| F43 | [Conditions on an emptied span stopped every range](f43-conditions-on-emptied-spans.md) | |
| F44 | [A lost range shut a healthy one](f44-lost-home.md) | |
| F45 | [The oldest request did not get through](f45-oldest-gets-through.md) | |
| F46 | [A wide scan never ended while ranges split](f46-split-overtook-a-seal.md) | |
| F47 | [A node was ready too soon](f47-ready-too-soon.md) | |
| F48 | [Staged files kept a store from opening](f48-staged-files-kept-a-store-shut.md) | |
| F49 | [The logs outgrew their setting, and deleted space did not return after a restart](f49-logs-and-deleted-space.md) | |
| F50 | [One bad node cut off etcd's clients, and failed their STM](f50-etcd-clients-and-one-bad-node.md) | |
| F51 | [Three things that outlasted their time](f51-deadlines-searches-and-budgets.md) | |
| F52 | [Status called every range available while a client could not read them all](f52-links-that-fail-in-turn.md) | |
| F53 | [Two seeds failed by the simulator's own faults](f53-seeds-that-failed-by-the-simulator.md) | |
| F54 | [A caller with no certificate closed both of a node's ports](f54-stranger-closes-the-ports.md) | |
| F55 | [A request ID told a limited client of other keys](f55-request-ids-and-prefixes.md) | |
| F56 | [A limited client could halve another's transfers](f56-forged-steps.md) | |
| F57 | [A reader took every file descriptor at the HTTP port](f57-descriptors-at-the-http-port.md) | |
| F58 | [Five ways for one client to fill a node's memory](f58-memory-charged-to-nobody.md) | |
| F59 | [Four ways for a limited reader to shut the others out](f59-shares-by-certificate.md) | |
| F60 | [An Inquire left data that nothing removed](f60-inquiries-from-the-future.md) | |
| F61 | [A client stayed with a revoked node, and refused attempts hid real actions](f61-revoked-node-and-refused-attempts.md) | |

## Found since

Most were found by second readers who tried to break those fixes, and by [the checks of the promises](promise-checks.md).

| | left |
| --- | --- |
| [Writes that an operator gave up left half a transaction, and its repeat applied twice](bug-accepted-old-disks.md) | |
| [The simulator's audit blamed a merge that a later leader had replaced](bug-audit-blamed-a-replaced-merge.md) | |
| [The simulator's audit blamed a request for votes that a leader had overtaken](bug-audit-knew-of-no-leader.md) | |
| [A repeat could be answered before its writes were resolved](bug-await-born-early.md) | |
| [Backups go on serving once they are shown to be old](bug-backups-keep-serving.md) | |
| [Ballast was kept where its room was needed, and counted where it held none](bug-ballast-was-not-given-up.md) | |
| [A bound just after the longest key was taken for a key](bug-bounds-longer-than-a-key.md) | |
| [A slow scan could fail on every attempt](bug-brief-fences-in-turn.md) | |
| [A call that broke off passed for a store's absence](bug-broken-call-passed-for-absence.md) | |
| [One burst of Prepares stopped a store](bug-burst-of-prepares.md) | |
| [One caller could have status call a sound range unavailable](bug-callers-falsify-status.md) | |
| [`seam check` passed a disputed range](bug-check-passed-a-disputed-range.md) | |
| [A large store checked its ranges less often than promised](bug-checks-of-a-large-store.md) | |
| [A waiter behind an overdue span claimed the whole span](bug-claim-beyond-own-keys.md) | |
| [The simulator judged a claim that no witness had borne out](bug-claim-judged-without-its-witness.md) | |
| [A limited client's waiting transactions held up those on other keys](bug-claims-on-others-keys.md) | |
| [Keys were cleared on old news of their other voters](bug-clearing-on-old-news.md) | |
| [A clock that was earlier than the certificates shut its node out](bug-clock-before-the-certificates.md) | |
| [A Close that outlived a restore left half transfers](bug-close-outlived-a-restore.md) | |
| [Commands and the console stayed with a revoked node](bug-commands-stayed-with-a-revoked-node.md) | |
| [A salvage missed the decisions of a range that was being merged away](bug-salvage-missed-merged-decisions.md) | |
| [A wrong leader was copied over both followers before any check](bug-copied-before-a-check.md) | |
| [An install could rest on a table that was never sealed](bug-copied-table-was-not-sealed.md) | |
| [A stranger closed a port with 200 hellos a second](bug-costly-curve.md) | |
| [A voter's word that it kept some keys counted for ever](bug-custody-never-expired.md) | |
| [A snapshot installed beside a bad page dropped its neighbors' keys](bug-cut-beside-a-bad-page.md) | |
| [A damaged entry of the log outvoted the only right replica](bug-damaged-entry-outvotes.md) | |
| [A damaged table was not called so if Pebble met it first](bug-damaged-table-met-in-the-background.md) | |
| [Decoding took memory and time that nobody was charged for](bug-decoding-charged-to-nobody.md) | |
| [A new leader forgot that two digests had differed](bug-difference-forgotten-by-the-next-leader.md) | |
| [A leader saw two digests differ, and went on answering](bug-difference-without-a-verdict.md) | |
| [A dispute went on after the keys had been put right](bug-dispute-outlasts-its-cure.md) | |
| [A repair could leave a disputed range stuck](bug-dispute-stuck-in-a-repair.md) | |
| [A disputed range acknowledged a put that two replicas had no time for](bug-disputed-entry-ended-early.md) | |
| [A disputed leader took its own word for holds and decisions](bug-disputed-leader-took-its-own-word.md) | |
| [A flood at its own address kept a distant client from ever connecting](bug-distant-client-shut-out.md) | |
| [A diverged leader that could commit nothing never handed over](bug-diverged-leader-could-commit-nothing.md) | |
| [A diverged leader kept its range down while both followers were draining](bug-diverged-leader-with-no-successor.md) | |
| [A removal that began before a dispute settled it, once its node had died](bug-earlier-removal-outlasted-its-node.md) | |
| [With three equally slow disks, leadership kept moving](bug-equally-slow-disks.md) | |
| [A long fetch passed for a hung disk, and one follower's fetches kept out another's](bug-fetches-on-a-slow-disk.md) | |
| [A flag before the command ran another command](bug-flag-hid-the-command.md) | |
| [`TestExcessIsRefusedEarly` failed now and then](bug-flaky-excess-is-refused-early.md) | |
| [`TestFollowerReadsChooseTheirReplica` failed now and then](bug-flaky-follower-reads-choose.md) | |
| [Four tests of identity failed on a crowded machine](bug-flaky-identity-tests.md) | |
| [`TestWrongAnswersAreCaught` failed now and then](bug-flaky-wrong-answers-are-caught.md) | |
| [A limited client's flood of large writes delays the others](bug-flood-of-large-writes.md) | `flood-of-large-writes` |
| [A forced removal beside a disk that was known to be old](bug-forced-removal-beside-an-old-disk.md) | |
| [A caller forges a Resolve of its own transaction](bug-forged-resolve.md) | |
| [A range that had been merged away came back on a restored disk](bug-forgotten-range-revived.md) | |
| [An earlier `CLUSTER` file founded the cluster again](bug-founded-again.md) | |
| [Power cuts during `seam init` left a cluster that never served](bug-founding-interrupted-twice.md) | |
| [A key that was full of request IDs had its neighbors refused](bug-full-key-refused-its-neighbors.md) | |
| [A reader could fill a range's list of fences](bug-full-list-of-fences.md) | |
| [With every clock set back, a committed timestamp was called the future](bug-future-with-clocks-set-back.md) | |
| [A transaction that no recovery had touched was left unknown](bug-gaps-covered-across-recoveries.md) | |
| [A member's malformed gossip could stop any node](bug-gossip-panic.md) | |
| [Too many greetings for a slow node, and too few for a seed](bug-greetings-and-seeds.md) | |
| [A node with little memory spent most of its processor on garbage](bug-heap-limit-of-a-small-node.md) | |
| [A replica that restarted after a merge was taken for diverged](bug-holds-in-another-order.md) | |
| [A hold was spared for disks that had long been quick again](bug-holds-spared-too-long.md) | |
| [`seam init` outran the members that were looking for its nodes](bug-init-outran-the-old-members.md) | |
| [After a forfeit, a node deleted copies that may have been the last of some writes](bug-kept-copy-after-a-forfeit.md) | |
| [A large value at a range's end had it split one key at a time](bug-large-last-value.md) | |
| [Reads of a large value outran the collector](bug-large-reads-outran-the-collector.md) | |
| [A limited certificate's wide scans ran out of time under faults](bug-limited-wide-scans.md) | |
| [A range that lost nothing committed on votes that a recovery had lost](bug-living-home-committed-lost-votes.md) | |
| [A start that found the sync counter locked deleted it](bug-locked-counter-was-deleted.md) | |
| [Fast writes take the Raft logs past their setting](bug-logs-outrun-their-limit.md) | `logs-outrun-their-limit` |
| [After a reboot, a lone node gave up the damaged end of its log](bug-lone-node-gave-up-its-tail.md) | |
| [Three more ways for a lost range to shut a healthy one](bug-lost-range-still-shut-others.md) | |
| [A store that has rebooted 30,000 times is shut out](bug-many-reboots.md) | `many-reboots` |
| [Mending wrote zeros over an acknowledged write](bug-mending-ignored-the-sync-counter.md) | |
| [Merges made quiet keys forget their dated request IDs early](bug-merge-spread-early-forgetting.md) | |
| [TestAgainstModel failed when a replica lagged](bug-model-test-and-a-lagging-replica.md) | |
| [A node stayed apart after every address had changed](bug-moved-node-stays-apart.md) | |
| [The word for old disks left newer disks serving beside it](bug-newer-disks-beside-a-restore.md) | |
| [The newest disks seemed old, once their copies had run](bug-newest-disks-seemed-old.md) | `copy-outran-the-newest-disk` |
| [News did not cross the one link that worked](bug-news-found-no-link.md) | |
| [A nil condition meant that the value is empty](bug-nil-condition.md) | |
| [A replica with no room for its copy was stuck, and status did not say why](bug-no-room-for-a-copy.md) | |
| [A voter with no room for a snapshot stayed behind](bug-no-room-for-a-snapshot.md) | |
| [A disk that is far past full can be left with no room to compact](bug-no-room-to-compact.md) | `no-room-to-compact` |
| [One old copy erased the proof against the next](bug-old-copy-lowered-the-counter.md) | |
| [An old disk counted once its store had another process](bug-old-disk-excused-by-its-successor.md) | |
| [One gap cannot say which transactions a recovery has divided](bug-one-gap-for-every-transaction.md) | |
| [Status did not tell of refusals for want of memory](bug-overload-for-want-of-memory.md) | |
| [A call that was refused for overload ended up to 0.7 s after its deadline](bug-overload-pause-outlasted-the-deadline.md) | |
| [A follower that differed was overwritten before it had kept a copy](bug-overwritten-before-its-copy.md) | |
| [An STM on healthy ranges hung while the first range was lost](bug-past-reads-needed-the-first-range.md) | |
| [A `Txn` that read only the past waited for a hold](bug-past-txn-waits-for-a-hold.md) | |
| [A paused replica could not campaign after a change of members](bug-paused-behind-its-voters.md) | |
| [A paused replica never answered a survey](bug-paused-replica-answered-no-survey.md) | |
| [The plan of a recovery panicked at a span that only a remnant held](bug-plan-panicked-at-a-remnant.md) | |
| [A Prepare gave up its place too early](bug-prepare-yields-too-early.md) | |
| [Waiting Prepares kept their own caller's Commits out](bug-prepares-kept-commits-out.md) | |
| [A limited client's flood took the processor from the others](bug-processor-shares.md) | |
| [A promise to a founder was forgotten](bug-promise-to-a-founder-was-forgotten.md) | |
| [All promises to a founder shared one deadline](bug-promises-shared-one-deadline.md) | |
| [Reads were refused for good at revisions that only looked provisional](bug-provisional-without-cause.md) | |
| [A committed transaction ended unknown because its home refused a question](bug-question-admitted-as-a-commit.md) | |
| [A queue that outlasted its callers let none of them commit](bug-queue-outlasts-its-callers.md) | |
| [Range IDs were given out again after old disks, and later splits erased keys](bug-range-ids-given-twice.md) | |
| [The drill of one full disk could not read its data back](bug-read-back-too-large.md) | |
| [On slow disks, a reader's fences stopped the writers](bug-reader-stopped-writers-on-slow-disks.md) | |
| [After a rebuild, a store went on naming its fellows' old incarnations](bug-rebuild-counted-replicas-twice.md) | |
| [Tables of receipts passed for a backlog, for ever](bug-receipts-passed-for-a-backlog.md) | |
| [A recovery said for ever that it could be run again](bug-recovery-beside-a-waiting-voter.md) | |
| [One read ended every node that it was sent to](bug-refused-current-read.md) | |
| [A recovery applied a write that had been refused, beside its retry](bug-refused-write-in-a-tail.md) | |
| [A process that a node would refuse was heard through a relay](bug-relayed-rival.md) | |
| [A release went to an earlier folder of the same store](bug-release-of-an-earlier-folder.md) | |
| [A remnant lacked records and holds, and was skipped on too little evidence](bug-remnant-was-not-enough.md) | |
| [A forced removal beside an unseen restore lets a repeat pay twice](bug-removal-beside-a-restore.md) | |
| [A removal was called done though only one node knew of it](bug-removal-that-nobody-heard-of.md) | |
| [Renewing certificates left no way to revoke the old ones](bug-renewal-lost-the-old-certificates.md) | |
| [A transaction that a recovery had divided was reported as done](bug-repeat-after-a-recovery.md) | |
| [Repeats go unanswered while the cluster stays slow](bug-repeat-needs-longer.md) | `repeat-needs-longer` |
| [A repeat stayed behind every newcomer for up to a minute](bug-repeat-stayed-aside.md) | |
| [A repeat of a paid transaction was called invalid](bug-repeat-too-large-to-send.md) | |
| [With slow syncs, a transaction's repeats each began anew](bug-repeats-began-anew.md) | |
| [A transaction that was repeated from new clients was always the youngest](bug-repeats-from-new-clients.md) | |
| [A damaged store that was long replaced is still waited for](bug-replaced-but-not-gone.md) | |
| [A restored cluster exited when one node knew of what it gave up](bug-restored-cluster-exits.md) | |
| [A restored spare node said that it was ready](bug-restored-spare-is-ready.md) | |
| [A revision could miss an acknowledged write if a deposed leader answered a fence](bug-revision-behind-a-fence.md) | |
| [A revision could miss the writes of a range that had just moved](bug-revision-behind-a-move.md) | |
| [A process that its copy had replaced still counted towards a revision](bug-revision-from-a-replaced-process.md) | |
| [An STM missed acknowledged writes after a conflict](bug-revision-of-a-failed-txn.md) | |
| [A scan waited at one range's bar while it fenced the others](bug-scans-barred-ranges-in-turn.md) | |
| [On slow disks, a current scan of busy ranges never ended](bug-scans-on-slow-disks.md) | |
| [A disk that was restored after another was shut out](bug-second-restore-shut-out.md) | |
| [With no sync counter, each word for an old disk undid the one before](bug-second-word-undid-the-first.md) | |
| [A store that was set aside ended a dispute, in favor of the wrong value](bug-set-aside-ends-a-dispute.md) | |
| [A limited client could shut out etcd calls that a node passes on](bug-shared-window.md) | |
| [A short storm could miss its own hard case](bug-short-storm-missed-its-hard-case.md) | |
| [A silent reader took every file descriptor at the main port](bug-silent-reader-at-the-main-port.md) | |
| [Comparing a snapshot took far longer than installing it](bug-slow-comparison.md) | |
| [A node that had missed many splits took minutes to return](bug-slow-return-after-many-splits.md) | |
| [Slow seeds let a node run another cluster's folder](bug-slow-seeds-pass-a-wrong-folder.md) | |
| [Small steps could leave gigabytes on every replica](bug-small-steps-with-large-outcomes.md) | |
| [A leader passed on data that its own log named as wrong](bug-snapshot-past-a-logged-verdict.md) | |
| [A dated span delete applied twice after a recovery](bug-span-delete-after-a-recovery.md) | |
| [A dated span delete loses its answer with a busy key's IDs](bug-span-delete-over-a-busy-key.md) | |
| [A span delete went unanswered, and the judge called right answers wrong](bug-span-delete-repeats-waited.md) | |
| [A copied spare got a fork through its vetting](bug-spare-vouches-for-a-fork.md) | |
| [A hung disk seemed mended whenever the processor was busy](bug-stalled-disk-seemed-mended.md) | |
| [Status called a range whole while it was still replacing a dead voter](bug-status-of-a-joint-range.md) | |
| [An STM on healthy ranges is refused while another range is lost](bug-stm-beside-a-lost-range.md) | `stm-beside-a-lost-range` |
| [A peer that was slow to answer was dialed twenty times over](bug-storm-of-hellos.md) | |
| [A stranger spoke for a copy, and a client followed its recovery](bug-stranger-spoke-for-a-copy.md) | |
| [A lone survivor that restarts refuses reads at the last write](bug-survivor-behind.md) | `survivor-behind` |
| [One forced removal missed another](bug-suspended-forced-removal.md) | |
| [Tests that failed on a crowded machine](bug-tests-on-a-crowded-machine.md) | |
| [A power cut and a restart could cost a sound store](bug-torn-log-was-needed-twice.md) | |
| [A transaction is declined for the totals of the branch that it does not take](bug-totals-of-the-other-branch.md) | |
| [One request ID paid three times](bug-redated-id.md) | |
| [An ID that was dropped before the upgrade paid again](bug-dropped-id-redated.md) | |
| [A coordinator that had just started took an old call for a new one](bug-coordinator-lost-the-age.md) | |
| [Request IDs that only seemed to work](bug-ids-that-seemed-to-work.md) | |
| [etcd deletes removed values that they never returned](bug-drain.md) | |
| [Node's etcd3 paid twice](bug-etcd3-paid-twice.md) | |
| [A trace confirmed a limited caller's guess](bug-trace-confirmed-a-guess.md) | |
| [Traces took the room of request IDs](bug-traces-took-the-room-of-request-ids.md) | |
| [Transactions of one age barred each other](bug-transactions-of-one-age.md) | |
| [The note of a trust died with its leader](bug-trust-dies-with-its-leader.md) | |
| [Two stores that cannot open take the majority from their ranges](bug-two-stores-cannot-open.md) | `two-stores-cannot-open` |
| [A repeat applied again after a recovery, if its request ID had no date](bug-undated-id-applied-again.md) | |
| [Sound disks that could not save their peers were taken for copies](bug-unsaved-introduction.md) | |
| [A copy from before a store joined had it declared gone](bug-unused-store-had-joined.md) | |
| [A transaction committed on a vote that a recovery had lost](bug-vote-that-a-recovery-lost.md) | |
| [A returning voter never caught up with a range that kept splitting](bug-voter-chased-a-splitting-range.md) | |
| [Two tests waited for a sync that a voter need not make](bug-voter-had-nothing-to-sync.md) | |
| [A backup that was put back under a running client confirmed half transfers](bug-votes-outlived-a-restore.md) | |
| [The client lost its cluster while idle, and hung behind a forwarded port](bug-client-could-not-reach-its-cluster.md) | |
| [The client's clock fell when a paused node resumed](bug-falling-clock.md) | |
| [Wedged engines kept their memory, and could pile up](bug-wedged-engines-piled-up.md) | `wedged-engine-memory` |
| [The defence against hostile fences starved honest scans](bug-wide-counts.md) | |
| [A crash during an upgrade left a replica with stale holds](bug-holds-of-old-entries.md) | |
| [Current scans of many ranges could keep failing](bug-wide-scans-after-a-stall.md) | |
| [The newest disks keep out a rebooted node that last heard their copies](bug-witness-of-copies-kept-out.md) | `witness-of-copies-kept-out` |
| [The word for old disks went ahead without nodes that were serving](bug-word-left-nodes-out.md) | |
| [The word for old disks revived a range beside what it had become](bug-word-revived-a-split-range.md) | |
| [Writes to two bad pages still took the majority from every range](bug-writes-to-two-bad-pages.md) | |
| [A voter that was ruled out while away kept no copy](bug-ruled-out-while-away.md) | |
| [A node that had just started called a repeat invalid](bug-negative-birth.md) | |
| [A removed voter's old disk helped to elect an old log](bug-removed-voter-elected-an-old-log.md) | |
| [A sync counter on the data's volume passed an old disk for a current one](bug-counter-on-a-disk.md) | |
| [Half of a transaction was told that it had committed, after the upgrade](bug-half-a-transaction-after-the-upgrade.md) | |
| [`node.max-version=1` did not keep the way back open](bug-max-version-did-not-hold.md) | |
| [A salvage went on without a node that was restarting](bug-salvage-without-a-node.md) | |
| [The guide to salvage had an operator pay twice](bug-dropped-writes-made-twice.md) | |
| [The slower of two restores failed, and `seam open` opened what was never restored](bug-restore-and-open.md) | |
| [A cluster restored on a slow clock reused the lost past](bug-restore-on-a-slow-clock.md) | |
| [A salvage took a settled split for a deposed leader's](bug-salvage-of-a-settled-split.md) | |
| [A salvage cut a Commit from only one half of a split](bug-salvage-cut-one-half.md) | |
| [A salvage applied two attempts of one payment](bug-salvage-of-two-attempts.md) | |
| [A full audit trail made a restore impossible](bug-restore-of-a-full-trail.md) | |
| [A deposed leader's answer to a poll made a node refuse a pinned read](bug-poll-of-a-deposed-leader.md) | |
