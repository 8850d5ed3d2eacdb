# The bugs, and what became of each

Each file tells how a bug showed, what caused it, how it was fixed and which test shows it. A bug is fixed unless the last column names a part that is left, as [the README's known issues](../../README.md#known-issues) do.
P numbers are those of [the list of promises](../reviews/promise-list.md), and X numbers those of [the first list](../reviews/first-promise-list.md). [bugs.md](earlier.md) has the earlier ones.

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

Most were found by second readers who tried to break those fixes, and by [the checks of the promises](../runs/promise-checks.md).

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
| [Fast writes take the Raft logs past their setting](bug-logs-outrun-their-limit.md) | `writes-outrun-a-snapshot` |
| [After a reboot, a lone node gave up the damaged end of its log](bug-lone-node-gave-up-its-tail.md) | |
| [Three more ways for a lost range to shut a healthy one](bug-lost-range-still-shut-others.md) | |
| [A store that has rebooted 30,000 times is shut out](bug-many-reboots.md) | |
| [Mending wrote zeros over an acknowledged write](bug-mending-ignored-the-sync-counter.md) | |
| [Merges made quiet keys forget their dated request IDs early](bug-merge-spread-early-forgetting.md) | |
| [TestAgainstModel failed when a replica lagged](bug-model-test-and-a-lagging-replica.md) | |
| [A node stayed apart after every address had changed](bug-moved-node-stays-apart.md) | |
| [The word for old disks left newer disks serving beside it](bug-newer-disks-beside-a-restore.md) | |
| [The newest disks seemed old, once their copies had run](bug-newest-disks-seemed-old.md) | |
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
| [Repeats go unanswered while the cluster stays slow](bug-repeat-needs-longer.md) | |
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
| [A cut filled the proxies with hellos](n34-hellos-across-a-cut.md) | |
| [A stranger spoke for a copy, and a client followed its recovery](bug-stranger-spoke-for-a-copy.md) | |
| [A lone survivor that restarts refuses reads at the last write](bug-survivor-behind.md) | reads of the last moments |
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
| [Wedged engines kept their memory, and could pile up](bug-wedged-engines-piled-up.md) | |
| [The defence against hostile fences starved honest scans](bug-wide-counts.md) | |
| [A crash during an upgrade left a replica with stale holds](bug-holds-of-old-entries.md) | |
| [Current scans of many ranges could keep failing](bug-wide-scans-after-a-stall.md) | |
| [The newest disks keep out a rebooted node that last heard their copies](bug-witness-of-copies-kept-out.md) | |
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
| [Staged tables outgrew the budget](bug-staged-tables-outgrew-the-budget.md) | |
| [A log on another disk: a lost link, and a forgotten flag](bug-log-link-lost-or-unwatched.md) | |
| [A full audit trail made a restore impossible](bug-restore-of-a-full-trail.md) | |
| [A deposed leader's answer to a poll made a node refuse a pinned read](bug-poll-of-a-deposed-leader.md) | |
| [A restore failed because a load was born ahead of the clock](bug-birth-of-a-load.md) | |
| [A queue for one span held up every other span](bug-queue-for-one-span.md) | |
| [A backup claimed success after its files were removed](bug-backup-of-missing-files.md) | |
| [A restore opened a cluster at another time than it was asked for](bug-restore-of-another-time.md) | |
| [Repeats of a large record filled the coordinator's memory](bug-repeats-of-a-large-record.md) | |
| [A follower's waiting entries kept whole frames in memory](bug-entries-kept-their-frames.md) | |
| [One small transaction could ask a node for an answer of a gigabyte](bug-one-value-read-many-times.md) | |
| [A backup to a dead mount never ended](bug-backup-to-a-dead-mount.md) | |
| [A transaction in doubt could be called invalid](bug-too-large-in-doubt.md) | |
| [Transactions spoiled every slow current scan](bug-transactions-spoiled-wide-scans.md) | |
| [The recovery of many dead locks choked itself](bug-flood-of-dead-locks.md) | |
| [A coordinator tried homes that had no majority](bug-home-without-a-majority.md) | |
| [A voter that had missed a split waited for gossip](bug-missed-split-waited-for-gossip.md) | |
| [Stalled watchers starved other clients](bug-stalled-watchers-starved-others.md) | |
| [An etcd watcher did not get past an archival](bug-watcher-at-an-archival.md) | |
| [A write could commit at the `Now` before it](bug-write-at-an-earlier-now.md) | |
| [A backlog of transactions kept itself alive by its retries](bug-retries-of-a-backlog.md) | |
| [A response that could never fit was made again for ever](bug-response-made-again-for-ever.md) | |
| [Many scans of everything stopped all writes](../runs/fleet.md#scans-of-everything-stopped-all-writes) | |
| [Journals' tails split for ever](../runs/fleet.md#journals-tails-split-for-ever) | |
| [A small write was refused for room that its connection had been spared](bug-small-write-refused-for-spare-room.md) | |
| [Ending a store forgot what its node had heard](bug-ending-a-store-forgot-its-hearsay.md) | |
| [Repeats got "outcome unknown" for writes that no salvage had doubted](bug-doubt-spread.md) | |
| [A thousand nodes collapsed under their own handshakes](../decisions/handshakes.md) | |
| [A burst of Locks, or of large writes, shut other callers out](bug-costly-shut-others-out.md) | |
| [Two slow voters split their votes again and again](bug-slow-voters-split-their-votes.md) | |
| [A relayed scan of a span that had become one range could be stale](../decisions/crowded-ranges.md#recovery-counts-turns) | |

## Found since ef3e152a

Some of these were limits that the manual or the journal had admitted.

| | left |
| --- | --- |
| [The Go client dropped options in silence](bug-options-dropped-in-silence.md) | |
| [RequestStatus called a write that paid declined, and gave a decline no time](bug-status-of-a-branch.md) | |
| [RequestStatus called half a span delete applied](bug-status-of-half-a-span-delete.md) | |
| [A transfer's status was absent under one of its accounts](bug-status-under-the-wrong-key.md) | |
| [A single write and a transaction were refused differently](bug-two-evaluators.md) | |
| [Following backups kept pins from expiring, and history from being collected](bug-following-backups-stopped-upkeep.md) | |
| [A backup to a seventeenth place dropped another place's pin](bug-new-place-dropped-a-pin.md) | |
| [A backup with `--pin 0` was not always full](bug-nightly-backup-not-full.md) | |
| [One more backup shortened a following backup's pin](bug-one-backup-shortened-a-pin.md) | |
| [A restore dropped all the backup's policies if the new cluster had one](bug-one-policy-dropped-the-others.md) | |
| [Two transactions had one span's lock, and the second's delete was dropped](bug-two-owners-of-a-span.md) | |
| [The command dropped arguments in silence](bug-arguments-dropped-in-silence.md) | |
| [The feed spelled text unlike an export](bug-feed-spelled-unlike-export.md) | |
| [The runbook for a mistaken delete lost writes](bug-undelete-lost-writes.md) | |
| [One write of two kinds crashed every replica, at each start](bug-mixed-write.md) | |
| [Three calls of one certificate stopped all other transactions](bug-one-certificate-filled-the-coordinator.md) | |
| [The answer of a branch that was not taken filled a node's memory](bug-untaken-branch-memory.md) | |
| [An ended node sent clients to the old cluster, which took their writes](bug-ended-node-leads-clients-to-old-cluster.md) | |
| [A salvage said that no write was missing up to a time that came after every lost one](bug-report-until-is-after-lost-writes.md) | |
| [A salvage called a span sound although a survivor had heard its disks get further](bug-salvage-calls-old-disks-sound.md) | |
| [The salvage of a stray copy ended the real cluster](bug-salvage-of-copy-ends-originals.md) | |
| [A second salvage's report called a span sound that the first had doubted](bug-second-report-drops-the-doubt.md) | |
| [A list of revoked certificates, saved in an ordinary way, let their holders back in](bug-revoked-list-misread.md) | |
| [After a slip, `seam certs` reported success, and let the wrong people in or shut everyone out](bug-slips-of-seam-certs.md) | |
| [A fast machine that served a range alone expired its request IDs early](bug-fast-machine-expired-request-ids.md) | |
| [A replica that had missed a write called its timestamp the future](bug-replica-called-a-committed-time-the-future.md) | |
| [Beside a single peer, a slow clock made old data seem recent](bug-slow-clock-aged-recent-reads.md) | |
| [A node that had just woken said that an unused request ID might have been forgotten](bug-status-unknown-after-a-pause.md) | |
| [A node that woke from a suspend was sure of the time at which it had slept](bug-suspended-node-was-sure-of-the-time.md) | |
| [An upgrade left ranges in doubt if their first leader did not know the time](bug-upgrade-doubt-before-the-time-was-known.md) | |
| [A backup counted in a folder that was not synced](bug-backup-folder-not-synced.md) | |
| [A backup of request IDs never ended](bug-backup-of-request-ids-never-ends.md) | |
| [A backup succeeded on top of a lost data file](bug-backup-on-a-lost-data-file.md) | |
| [An archived manifest hid a fork](bug-archived-manifest-hid-a-fork.md) | |
| [A node without the mount backed up to its own disk](bug-backup-to-one-nodes-own-disk.md) | |
| [The backup of a busy key to S3 exhausted the memory of three nodes](bug-busy-key-exhausts-memory.md) | |
| [Credentials for S3 that could not be used were called absent](bug-credentials-said-to-be-absent.md) | |
| [A damaged full backup hid an older chain that was whole](bug-damaged-full-hides-a-chain.md) | |
| [A following backup never caught up](bug-follow-never-catches-up.md) | |
| [An interrupted prune made verify fail](bug-interrupted-prune-fails-verify.md) | |
| [A restore refused the times that backup list printed](bug-listed-times-refused.md) | |
| [A node that could not write to the place kept the job](bug-owner-without-the-place-keeps-the-job.md) | |
| [A new cluster took over a lost cluster's place](bug-place-taken-over.md) | |
| [A prune deleted the base of a backup that had just been confirmed](bug-prune-cuts-another-spellings-chain.md) | |
| [A restore passed over a lost manifest](bug-restore-passes-over-a-lost-manifest.md) | |
| [Eight seconds of trouble with S3 ended a backup](bug-s3-slowdown-ends-a-backup.md) | |
| [A small node could never serve some legal requests](bug-legal-request-never-served.md) | |
| [The examples denied a payment that was made](bug-example-denied-a-payment.md) | |
| [A flag was taken for a request ID](bug-flag-taken-for-request-id.md) | |
| [A key could pass for a line of seam events](bug-key-passed-for-an-event.md) | |
| [A feed whose certificate was revoked went silent](bug-revoked-feed-was-silent.md) | |
| [A split that was "unavailable" could still happen](bug-unavailable-split-happened.md) | |
| [A burst of new watches was half canceled](bug-burst-of-watches.md) | |
| [A request for progress was answered ahead of an acknowledged write](bug-progress-ahead-of-a-write.md) | |
| [A watch of a range with no majority held up a client's other watches](bug-watch-behind-a-lost-range.md) | |
| [A watch was confirmed at a revision long before its start](bug-watch-confirmed-too-early.md) | |
| [Watches of one large revision kept knocking each other out](bug-watches-of-a-large-revision.md) | |
| [A drained node stopped repair](bug-drain-stopped-repair.md) | |
| [A missing `--log-dir` was made on the wrong disk](bug-missing-log-disk-was-made.md) | |
| [A forced removal that was called off came back](bug-called-off-removal-came-back.md) | |
| [An old copy that never served ousted the newest disk](bug-copy-ousted-the-newest-disk.md) | |
| [An older copy passed the sync counter](bug-copy-passed-the-sync-counter.md) | |
| [A command that only looks had a needed store set aside](bug-look-stopped-a-needed-store.md) | |
| [Nodes that came back at new addresses were kept out](bug-moved-nodes-were-kept-out.md) | |
| [An empty node at a founder's address freed a promise](bug-promise-freed-by-address.md) | |
| [A node was ready before it was refilled](bug-ready-before-the-refill.md) | |
| [Images of a cluster's first two nodes served old data](bug-two-node-images-served.md) | |
| [A forced removal took the new store](bug-forced-removal-took-the-new-store.md) | |
| [An upgrade began with a node down](bug-upgrade-began-with-a-node-down.md) | |
| [A salvage without the first range dropped the settings and policies in silence](bug-lost-first-range-drops-settings.md) | |
| [One bad page cost a salvage a whole range](bug-one-bad-page-empties-a-salvaged-range.md) | |
| [A salvage could lend a log to a node that would not apply it](bug-log-lent-to-an-old-node.md) | |
| [Backups kept a wrong value after its replica was mended](bug-backups-keep-a-mended-wrong-value.md) | |
| [Backups kept a wrong value after its replica was replaced unchecked](bug-backups-keep-a-replaced-wrong-value.md) | |
| [After a salvage, a record answered for keys that another range had lost](bug-record-answered-for-lost-keys.md) | |
| [Copies of a cluster added their old state to its backups](bug-copies-back-up-to-the-real-place.md) | |
| [One wrong clock pruned all backups but the last](bug-prune-by-a-wrong-clock.md) | |
| [A new mount never cured the backups](bug-remount-never-cures-backups.md) | |
| [Revisions did not survive a double](bug-revision-in-a-double.md) | `revision-in-a-double` |
| [etcd's count stopped 1,000 keys past the limit](bug-etcd-count-stops-early.md) | |
| [A Txn's events came in the order of their keys](bug-etcd-event-order.md) | |
| [etcd's health check failed with a prefix](bug-etcd-health-with-prefix.md) | |
| [A Txn on one key could not nest nine deletes](bug-etcd-nine-nested.md) | |
| [An import took a scan's escapes for text](bug-import-garbles-a-scan.md) | |
| [A span delete that was refused deleted a part of its span](bug-refused-span-delete-deleted.md) | |
| [`seam check` reported a problem in a salvaged cluster that was not yet open](bug-check-failed-before-open.md) | |
| [A node that had missed a restore said that its keys had not existed](bug-empty-node-denied-a-restore.md) | |
| [A restored cluster gave out timestamps that the old one had used](bug-feed-resumed-across-a-restore.md) | |
| [A restored cluster repeated a refusal from after its time](bug-refusal-from-the-lost-future.md) | |
| [A restore counted a time ago by the operator's clock](bug-restore-ago-by-the-wrong-clock.md) | |
| [A restore to an earlier time had later settings and policies](bug-restore-took-later-settings.md) | |
| [One node's hung mount held up a restore for good](bug-restore-waited-for-a-hung-mount.md) | |
| [A node that was cut off held up a restore for a minute](bug-restore-waited-for-a-cut-off-node.md) | |
| [A call of several requests ran past `Config.Timeout`](bug-timeout-of-each-request.md) | |
| [The audit trail could miss or misstate a span delete](bug-audit-missed-span-deletes.md) | |
| [The packs of a busy range were in no share of a node's memory](bug-large-packs.md) | |
| [A snapshot of a long key took more memory than the node had](bug-long-key-snapshot-memory.md) | |
| [An archival never ended if its span took over six seconds to read](bug-archival-never-ended.md) | |
| [A write that gave no birth could apply again, however late it came](bug-birthless-write.md) | |
| [A replica applied an entry that it knew to be damaged](bug-damaged-entry-was-applied.md) | |
| [A current scan could starve for good on three nodes](bug-starved-scans.md) | |
| [Seam had seen that replicas differed, or had not compared a copy, and went on](bug-wrong-replica-served-on.md) | `wrong-replica-refills-others` |
| [A span delete took the ID of a write that had spilled](bug-span-delete-took-a-spilled-id.md) | |
| [A forced removal went by members that the log had changed](bug-forced-removal-on-stale-members.md) | |
| [A table from a copy of the same store could pass for its own](bug-table-of-a-copy.md) | |
| [A range needs one zone while it changes between three and five replicas](bug-zone-lost-while-replicas-change.md) | |
| [Commands failed through forwarded ports](bug-commands-fail-through-forwarded-ports.md) | |
| [The backups of copies that wrote first were restored as the real ones](bug-copy-writes-first.md) | `copy-writes-first` |
| [No first backup could be made through a node without the mount](bug-first-endpoint-lacks-the-mount.md) | |
| [A following backup went with a link that an earlier backup had used](bug-follow-goes-by-another-name.md) | |
| [An S3 place that hung stalled the backups to another](bug-hung-s3-place-stalls-another.md) | |
| [A backup never returned once a follower's place had been moved aside](bug-rotated-under-a-follower.md) | |
| [A backup outwaited its five minutes when S3 refused only its data](bug-s3-busy-for-data.md) | |
| [Readers that had stopped reading kept healthy ones from their feeds](bug-stalled-readers-starved-the-rest.md) | |
| [Two jobs in one place took each other for copies of the cluster](bug-two-old-jobs-of-one-place.md) | |
| [An audit entry was lost with its node's disk](bug-audit-entry-lost-with-a-disk.md) | |
| [The audit trail merged actions, named a repeater, and lacked compactions](bug-audit-merged-actions.md) | |
| [A following backup stood still while nodes restarted in turn](bug-backup-stood-still-through-restarts.md) | |
| [One client's transactions stopped a range for good](bug-batch-outgrew-its-limit.md) | |
| [A copy that only waited made the newest disk seem old](bug-copy-outran-the-newest-disk.md) | |
| [Crowded scans and transactions starved each other](bug-crowded-scans-and-transactions.md) | |
| [A crowd that deleted one prefix through etcd got `Unavailable`](bug-deletes-of-one-prefix.md) | |
| [A read found half of what an etcd `DeleteRange` deleted](bug-etcd-delete-halves-a-txn.md) | |
| [A `Txn` cannot put a key that it also deletes by an open span](bug-etcd-wipe-and-put.md) | |
| [A transaction on healthy keys waits for the range of its request ID](bug-id-in-a-lost-range.md) | |
| [A transaction with no request ID is held to the bound for those that have one](bug-large-puts-beside-large-reads.md) | |
| [A limited certificate's slow scan never got through](bug-limited-scans-starved.md) | |
| [A transaction that read a span for over three seconds was begun again](bug-long-survey-begun-again.md) | |
| [A full range refused an archival that had a request ID](bug-named-archival-on-a-full-disk.md) | |
| [Records that made no sense had a store set aside](bug-nonsense-condemned-a-store.md) | |
| [etcd deletes of spans that overlap went one at a time](bug-overlapping-etcd-deletes.md) | |
| [A paused owner recorded a fork where there was no copy](bug-pause-forked-a-place.md) | |
| [A certificate with a prefix is told that another's transfer is absent](bug-prefix-client-is-told-absent.md) | |
| [A prune deleted what a running restore needed](bug-prune-beside-a-restore.md) | |
| [A queue of transactions with spans kept transfers out](bug-queue-for-a-span.md) | |
| [At three times the peak, reads crowded out writes](bug-reads-crowded-out-writes.md) | |
| [A refused start gave up an engine's log that was only mislaid](bug-refused-open-gave-up-a-mislaid-log.md) | |
| [A test's remount brought back the failed file system](bug-remount-kept-the-failed-file-system.md) | |
| [Near its peak, a restart overloads the ledger](bug-restart-near-the-peak.md) | `restart-near-the-peak` |
| [After a pause, a transaction got a revision that a double prints wrongly](bug-revision-after-a-pause.md) | |
| [After a salvage, a busy key's request IDs lost their answers](bug-salvage-hid-spilled-answers.md) | |
| [A salvage replayed a long log for each of many splits](bug-salvage-of-many-splits.md) | |
| [A lone survivor refuses etcd's serializable reads](bug-serializable-on-a-survivor.md) | |
| [A leader that was out of date ended a restore](bug-stale-leader-ended-a-restore.md) | |
| [Stalled calls of `RangeStream` kept other large reads waiting](bug-stalled-range-streams.md) | |
| [A cluster that had lost one of three nodes was called healthy](bug-two-replicas-called-healthy.md) | |
| [No restore of a prefix undid a delete that went range by range](bug-undelete-from-a-backup.md) | |
| [An upgrade called a ready node down](bug-upgrade-refused-after-ready.md) | |
| [A node of a used cluster missed a restore, and denied its keys](bug-used-node-missed-a-restore.md) | |
| [A watch that started by the clock could miss a write](bug-watch-starts-by-the-clock.md) | |
| [A payment with the header `X-Idempotency-Key` was made twice](bug-x-idempotency-key.md) | |
| [An administrator's action went ahead though no other node had its entry](bug-action-without-its-entry.md) | |
| [The audit trail was given without its latest entries](bug-audit-entry-comes-late.md) | |
| [After a pause, a batch gave up on a transaction that had applied](bug-batch-gave-away-a-doubtful-share.md) | |
| [A salvage vouched for old copies once their stores had broken](bug-broken-stores-gave-no-evidence.md) | |
| [Transactions stayed with a coordinator that was cut off](bug-coordinator-on-the-small-side.md) | |
| [A damaged store was replaced late if its node also moved](bug-damaged-store-replaced-late.md) | |
| [An etcd client stays with a slow node](bug-etcd-client-stays-with-slow-node.md) | |
| [A `Txn` could not delete by an open span a key that it had just put](bug-etcd-put-and-wipe.md) | |
| [The fourth node of five was never ready](bug-fourth-of-five-is-never-ready.md) | |
| [A full range waits if its writes in flight pass the leeway](bug-full-range-waits-for-writes.md) | `full-range-waits-for-writes` |
| [A coordinator chose a home whose followers could store nothing](bug-home-with-useless-followers.md) | |
| [An answer over HTTP was dropped after a minute](bug-http-answer-lost-after-a-minute.md) | |
| [Overload through HTTP and gRPC was not counted](bug-http-overload-was-not-counted.md) | |
| [A flood of large puts or gets took a node past `node.memory`](bug-large-puts-outran-the-collector.md) | |
| [A lock held up the watches of other keys](bug-lock-stalls-watches-of-other-keys.md) | |
| [New watches of a lost range delayed all others](bug-lost-range-delays-new-watches.md) | |
| [Calls that waited for a lost range kept an idle node shedding](bug-lost-range-sheds-healthy-calls.md) | |
| [A few writes that waited took all the room for answers](bug-lost-range-takes-the-room.md) | |
| [Span deletes and long scans took memory on top of `node.memory`](bug-memory-outside-the-plan.md) | `memory-outside-the-plan` |
| [A new backup job accepted what copies of the cluster had written](bug-new-job-accepted-a-copy.md) | |
| [Old images took over a place that had been pruned](bug-old-images-took-a-pruned-place.md) | |
| [A cluster's only node exited on damage, so it could not be salvaged](bug-only-node-could-not-be-salvaged.md) | |
| [A page lost its timeout to the retries for another](bug-pages-shared-their-retries.md) | |
| [A node that was paused while it wrote its files hung the salvage](bug-paused-node-hung-a-salvage.md) | |
| [A prune makes a restore fail that cannot write to the place](bug-prune-beside-a-read-only-restore.md) | `prune-beside-a-read-only-restore` |
| [A put that was in flight as the disks filled stopped its range](bug-put-in-flight-stopped-a-full-range.md) | |
| [A record vouched for parts that were lost](bug-record-before-a-lost-part.md) | |
| [Calls to healthy ranges were refused just after a range was lost](bug-refusals-after-a-lost-range.md) | |
| [With five replicas, the removal of a node that came back waited for ever](bug-removal-of-one-of-five-waits.md) | |
| [The removal of a node that came back waited for ever, with no reason](bug-remove-of-a-node-that-was-paused.md) | |
| [The salvage of a copy could end an original whose store was broken](bug-salvage-ended-a-broken-original.md) | |
| [A salvage that was repeated after a store was mended gave the old result](bug-salvage-ignored-a-mended-store.md) | |
| [A salvage loses the writes that no surviving store can read](bug-salvage-of-damaged-stores.md) | `salvage-of-damaged-stores` |
| [A scan of crowded ranges rested before every turn](bug-scans-rested-before-every-turn.md) | |
| [Two jobs of one slow place recorded a fork where there was no copy](bug-slow-alias-forked-a-place.md) | |
| [A node that catches up on a busy machine takes itself for hung](bug-slow-node-took-itself-for-hung.md) | |
| [In a crowd of span transactions, some waited for as long as it lasted](bug-span-deletes-starved.md) | |
| [A crowd of repeats ran out of time](bug-status-crowd.md) | |
| [The Go client took a slow frame for silence](bug-thin-link.md) | |
| [A transaction that read too much was called invalid, but used up its ID](bug-too-large-uses-up-its-id.md) | |
| [A copy of a folder that could not open joined the real cluster](bug-torn-copy-joined-its-original.md) | |
| [An `init` that got no answer could lose its audit entry](bug-unanswered-init-loses-its-entry.md) | |
| [Watches stayed silent on the small side of a partition](bug-watch-stays-on-a-cut-off-node.md) | |
| [A watch through the larger side waited for a range on the smaller side](bug-watch-waits-on-the-larger-side.md) | |
| [Fast writes make each snapshot come too late](bug-writes-outrun-a-snapshot.md) | `writes-outrun-a-snapshot` |
| [One wrong follower had its range disputed as that grew to five](bug-wrong-follower-stopped-a-growing-range.md) | |
| [A restore missed a rival that was not the next manifest](drill-place-synced-back.md) | `copy-writes-first` |
| [A drill's backup left no fork once the cluster had forgotten any author](fork-after-400-backups.md) | |
| [A job that took a stopped job's name recorded a false fork](moved-place-with-a-link.md) | |
| [A job that lost a race takes its own manifest for a copy's](own-manifest-after-a-race.md) | |
| [Deleted data could keep its space after a restart](space-stays-after-a-restart.md) | |
| [A stop hid what a drill of ef3e152a had written](upgrade-drill-then-stop.md) | |
| [Images from before the first backup took over ef3e152a's backups](upgrade-images-older-than-the-job.md) | |
| [A backup that ef3e152a wrote through a link can pass for a copy's](upgrade-link-moved-on.md) | a step of the upgrade |
| [A bad last page of every log passed for a torn write](bug-bad-last-page.md) | `tail-lost-with-its-mark` |
| [A lone node that has reopened once did not reopen for a mended page](bug-lone-reopens-once.md) | |
| [A salvage drops the keys behind a bad page that parity could rebuild](bug-salvage-ignores-parity.md) | |
| [Span deletes of hundreds of callers left no audit entries](audit-drops-callers.md) | |
| [After thousands of splits, a merge left no audit entry](audit-drops-range-changes.md) | |
| [A follower counted as caught up just after its return](bug-caught-up-by-an-old-check.md) | |
| [A range forgot the check that `seam check` had asked for](bug-check-forgotten.md) | |
| [A clock that jumps past the certificates' expiry shuts its node out](bug-clock-past-the-certificates.md) | |
| [A coordinator that could not call its peers kept its locks for six seconds](bug-coordinator-that-cannot-dial.md) | |
| [A crowd of watches hung at a large revision](bug-crowd-at-a-large-revision.md) | |
| [After a reboot, a range needed a replica that it would not refill](bug-dispute-behind-reboot.md) | `dispute-behind-reboot` |
| [An empty `--endpoints` sent a command to another cluster](bug-empty-endpoints-go-elsewhere.md) | |
| [In a crowd of scans, few transfers through the etcd API succeed](bug-etcd-transfers-beside-scans.md) | `etcd-transfers-beside-scans` |
| [One clock that was set back let an expired certificate in](bug-expired-certificate-gets-in.md) | |
| [A salvage of old disks did not report a loss](bug-salvage-of-old-disks-missed-a-loss.md) | |
| [A node that started with its clock behind kept an expired certificate's connection](bug-expired-gets-in-at-start.md) | |
| [An import changed half a surrogate pair into U+FFFD](bug-half-a-surrogate-pair.md) | |
| [Of two values for one flag, the last won in silence](bug-last-of-two-flags.md) | |
| [A client with a prefix could misstate any feed's lag](bug-lag-of-anothers-feed.md) | |
| [A large revision that failed could leave idle watches compacted](bug-large-revision-compacted-idle-watches.md) | |
| [libcurl paid twice](bug-libcurl-paid-twice.md) | |
| [A cluster's only node does not serve from a copy of its folder](bug-lone-node-moved-waits.md) | `lone-node-moved-waits` |
| [No repeat finished a wide span delete with a request ID](bug-named-span-delete-never-ends.md) | |
| [A left half waits for a right half that has lost its majority](bug-neighbor-waits-for-lost-range.md) | `neighbor-waits-for-lost-range` |
| [A new leader undid a change of the number of replicas](bug-new-leader-undid-a-setting.md) | |
| [A halted replica stayed, and a senseless record ended its node](bug-nonsense-needed-an-operator.md) | |
| [A wrong leader that was elected again overwrote the replica that had contradicted it](bug-objection-forgotten.md) | `dispute-behind-reboot` |
| [A wrong leader overwrote the replica that had contradicted it](bug-objector-overwritten.md) | `dispute-behind-reboot` |
| [An upgraded node was ready while it withheld a range](bug-ready-with-a-stalled-comparison.md) | |
| [A range that was slow to read held a damaged store for ever](bug-slow-range-held-a-store.md) | |
| [Old images went on serving, since their ranges had different leaders](bug-old-copies-in-two-quorums.md) | `two-restores-in-power-cuts` |
| [An answered transaction's pause was written in a race](bug-pause-of-an-answered-transaction.md) | |
| [Asking about a large span delete stopped one node after another](bug-proof-of-an-archival-stopped-nodes.md) | |
| [A long queue of spans stopped the coordinator](bug-queue-of-spans-was-quadratic.md) | |
| [A node that restarted on the small side of a partition was ready](bug-ready-on-the-small-side.md) | |
| [A connection's reader went on after it was relieved](bug-relieved-reader-read-on.md) | |
| [A store was set aside though its damaged peers could not read its keys](bug-set-aside-beside-damaged-peers.md) | |
| [Slow watchers kept every turn at a large revision](bug-slow-watchers-hold-the-turns.md) | |
| [Progress just before a large revision was printed as that revision](bug-progress-rounded-up.md) | |
| [Java's `HttpURLConnection` and wget paid twice](bug-java-and-wget-paid-twice.md) | |
| [Most libraries got a new TLS connection for each payment](https-closed-each-connection.md) | |
| [The manual's recipes were not safe as printed](recipes-that-were-unsafe.md) | |
| [The trail lacked a drain after a restart, and the logs lacked `check removal`](bug-drain-after-a-restart-unaudited.md) | |
| [Repeats by new clients do not finish a wide span delete](bug-span-delete-by-new-clients.md) | `span-delete-by-new-clients` |
| [Spans that ended in a lost range held up its healthy neighbor](bug-span-into-a-lost-range.md) | |
| [A slow voter fell behind a range that kept splitting](bug-splits-outrun-a-slow-voter.md) | |
| [An old vote on the time shut peers out for good](bug-stale-time-shuts-peers-out.md) | |
| [The status of a restored transaction failed until an upgrade](bug-status-at-version-2.md) | |
| [The survivors of a range refuse recent reads after a second](bug-survivor-refuses-recent-reads.md) | `survivor-refuses-recent-reads` |
| [Two disks that were put back in separate power cuts stop the cluster](bug-two-restores-in-power-cuts.md) | `two-restores-in-power-cuts` |
| [A voter with no room for a snapshot, and nowhere to go, stays behind](bug-voter-without-room-stays-behind.md) | `voter-without-room-stays-behind` |
| [Span deletes and scans waited longer for locks than they had for holds](bug-waits-that-came-with-locks.md) | |
| [An etcd watch ended as compacted, though it had kept up](bug-watch-falsely-compacted.md) | |
| [A manifest that a restore does not need could fail it](distant-manifest-fails-a-restore.md) | |
| [An action that failed halfway had no audit entry](failed-action-loses-its-entry.md) | |
| [A restore's hold could land after its release](hold-after-its-release.md) | |
| [The restore of a prefix ignored a signal while its hold was being written](hold-ignores-signal.md) | |
| [A hold that reached S3 late outlasted its restore](late-hold.md) | |
| [A refused removal was in the audit trail as a removal](refused-removal-looks-done.md) | |
| [A repeat paid twice after a restore into a cluster that had forgotten a request ID](restore-longer-keep.md) | |
| [A restore dropped audit entries that its cluster still had](restored-trail-drops-entries.md) | |
| [An answer of S3 that broke off was not asked for again](s3-answer-breaks-off.md) | |
| [A listing that stalled hung its command for good](s3-listing-stalls.md) | |
| [A salvage could list a hole where parity had left none](salvage-shared-a-failed-opening.md) | |
| [A standby refused a backup whose request IDs had all expired](standby-refuses-expired-ids.md) | |
| [Hourly backups to dated places forked a nightly one](two-schedules-fork.md) | |
| [An audit entry that no disk had saved passed for safe](unsaved-entry-counts-as-a-copy.md) | |
| [A refused backup left no fork, though a drill had written to the place](upgrade-drill-in-a-stopped-place.md) | |
| [A following job that lacked proof ended for good](upgrade-during-first-full.md) | a step of the upgrade |
| [A waiting drill took the place that the real cluster had adopted](adopt-lets-drill-in.md) | |
| [A cluster took the backups of its own stopped job for a copy's](upgrade-moved-place.md) | |
| [A rehearsal of the upgrade took over ef3e152a's backups after a stop](upgrade-rehearsal-takes-the-place.md) | |
| [A drill that ran ef3e152a before its upgrade took over the real place](upgrade-rehearsal-with-own-mount.md) | |
| [A forced removal's steps acted before their audit entries were saved](write-off-before-its-entry.md) | |
| [A write-off could outlast its only audit entry](write-off-on-one-disk.md) | |
| [Stores that a passing disk error had stopped waited for a restart](held-store-never-looked-again.md) | |
| [A range that is held at three replicas does not improve their spread](held-at-three-is-not-spread.md) | |
| [Span deletes of new callers are refused while the first range is away](audit-backlog-refuses-callers.md) | `audit-backlog-refuses-callers` |
| [A backup succeeded on files that its place would not serve](backup-on-an-archived-file.md) | |
| [An archived backup was taken for the cluster's own](archived-backup-of-another-cluster.md) | |
| [At a node's second freeze, writes waited 6 s](../decisions/stalls.md#the-client) | |
| [A node that kept freezing got its leaders back each time](../decisions/stalls.md#the-probation) | |
| [Emptied ranges never merged while scans crossed them](../decisions/load-by-cost.md) | |
| [The packages took a late refusal for the answer to a lost attempt](refusal-after-a-lost-attempt.md) | |
| [A client that had been suspended dated a request before the restore](date-from-a-suspended-client.md) | |
| [A backlog kept the other coordinators out](bug-backlog-kept-other-coordinators-out.md) | |
| [Slow add locks starved gets, writes and declines](slow-add-locks-starve-claims.md) | |
| [Adds behind a lost home's lock stopped the transactions on other keys](deferred-adds-fill-the-memory.md) | |
| [Two lines of one account had the same commit time](lines-with-one-commit-time.md) | |
| [A coordinator that missed a change of sequencer was kept out for ever](stale-sequencer-keeps-a-node-out.md) | |
| [Payments with deadlines drove the ranges' time ahead of the clock](tickets-wasted-timestamps.md) | |
| [A payroll that gave up kept free keys from everybody](payroll-leaves-its-turns-behind.md) | |
| [A change counted on an entry that closed nothing, and a write fell beneath a floor](floor-left-to-an-entry-that-closed-nothing.md) | |
| [A start that failed spent the farewell](failed-start-spent-the-farewell.md) | |
| [With copies, a failed write could cost the store again](failed-write-with-a-copy-cost-the-store.md) | |
| [Gathering could fill the disk, and then kept the room](gathering-filled-the-disk.md) | |
| [Large values after many small ones were never freed](cleared-values-were-never-freed.md) | |
| [`seam check` reported a sound snapshot's value files](check-disowned-staged-values.md) | |
| [The manifest of a race vouched for its rival](race-vouched-for-its-rival.md) | |
| [A leap of the clock expired keys that had just been written](expiry-by-a-leap.md) | |
| [An empty bound let every key expire](expiry-of-an-empty-bound.md) | |
| [An import of an archive brought back a key's oldest value](archive-imported-oldest-first.md) | |
| [After one long sync, a dead coordinator kept its locks for three times as long](dead-coordinator-after-a-long-sync.md) | |
| [The first archival had a node rewrite its whole store](reclaim-rewrote-the-store.md) | |
| [On crowded cores a count of every range outlasts 2 s, while status sees nothing wrong](slow-count-beside-a-calm-status.md) | |
| [A crowd of large scans got few answers, and status missed it](crowd-of-scans-read-in-vain.md) | |

## Found since a7c05e38

[The known issues](../../docs/known-issues.md) have those that are still open.

- [A file of recipients lost one in silence](recipient-passed-over.md)
- [An import of half an archive kept a key's older value](bug-import-keeps-an-older-life.md)
- [The undo of a delete dropped a balance, and broke statements](bug-undo-drops-an-earlier-loss.md)
- [An expired certificate kept its open connections](expired-kept-its-connections.md)
- [A certificate of one day expired with no warning](one-day-certificate-never-due.md)
- [A revoked certificate got in again](revocation-lapsed.md)
- [One revocation shut everyone out](revocation-stopped-the-cluster.md)
- [A certificate whose rights made no sense got more, and not less](senseless-rights.md)
- [`Now` was below a payment that the client had just been told of](now-behind-a-status.md)
- [A node that woke dated transactions before they were sent](old-words-set-the-clock-back.md)
- [A power cut that tore two logs stopped the cluster for good](torn-copy-stopped-the-cluster.md)
- [An older command salvaged half a payment](old-command-salvaged-half-a-payment.md)
- [A salvage dropped keys that could be read, and crawled](salvage-dropped-readable-keys.md)
- [After a rolling drain, a client never spread to most nodes again](bug-client-forgot-coordinators.md)
- [Transfers spread over every node, and the cluster then could not carry them](bug-spreading-collapsed.md)
- [A reader saw the audit trail among the events](events-showed-the-audit-trail.md)
- [A full system keyspace dropped audit entries and stopped backups, in silence](full-system-keyspace.md)
- [A private key went over the network in plain text](identity-sent-in-clear.md)
- [Calls on cursors were not safe to repeat, or to deliver late](bug-late-calls-on-cursors.md)
- [The packages dropped part of a request](bug-packages-drop-part-of-a-request.md)
- [The recipes for holds moved money wrongly](bug-recipes-for-holds.md)
- [The packages trusted a revoked node](bug-packages-ignore-revocations.md)
- [The packages kept connections that could not serve](bug-packages-keep-dead-connections.md)
- [A cursor outlived the restore that took its history](bug-cursor-outlives-a-restore.md)
- [A scan of keys printed empty values](bug-keys-only-says-empty.md)
- [A copy of a folder wrote to its original's log](copy-wrote-to-the-originals-log.md)
- [A repeated salvage reported what the place did not have](repeated-salvage-claimed-success.md)
- [A salvage of a standby kept half of a round](salvage-of-a-standby.md)
- [A node that restarted amid transactions panicked](start-panicked.md)
- [A backup succeeded on the disk beneath a lost mount](backup-on-a-lost-mount.md)
- [An archival wrote clear text into a place that had just become encrypted](clear-archive-beside-an-encrypted-backup.md)
- [A following backup stood still after a range was lost](following-backup-stood-still.md)
- [A drill took the real cluster's place, with no command](job-ran-on-copied-folders.md)
- [A restore gave a copy's data, beside a partial or an unreadable manifest](races-that-no-restore-saw.md)
- [A restore and `verify` did not say what they had not seen](restore-and-verify-saw-too-little.md)
- [A slow archival began its first part again for ever](slow-archival-never-ended.md)
- [An upload took its own file for another's](upload-refused-its-own-file.md)
- [`archive cat` gave an undone value, another ledger's keys, or nothing](archive-cat-misled.md)
- [A request to S3 went unsigned while the file of credentials was rewritten](s3-request-went-unsigned.md)
- [A cursor's feed changed its span as it resumed](bug-feed-changes-its-span.md)
- [Requests were refused for the wrong reason](bug-requests-refused-within-their-limits.md)
- [A new setting spoiled going back](bug-new-setting-spoiled-going-back.md)
- [The console called a stale standby healthy](bug-console-knew-of-no-standby.md)
- [Keys aged while a restore had them closed](bug-keys-aged-during-a-restore.md)
- [One bad node stalled a standby](bug-one-node-stalled-a-standby.md)
- [A clock decided whether `seam open` looked at the place](bug-open-went-by-a-clock.md)
- [A standby granted a pin that could never be read](bug-pin-on-a-standby.md)
- [An opened standby differed from its backup](bug-standby-differs-from-its-backup.md)
- [A standby dropped its own settings](bug-standby-dropped-its-own-settings.md)
- [A standby lacked the audit entries of an outage](bug-standby-lacked-an-outages-audit.md)
- [`seam open` was silent beside a lost range](bug-open-was-silent-beside-a-lost-range.md)
- [Over links of 100 ms, sessions were lost and scans starved](bug-far-links-lost-sessions.md)
- [Two sessions each held what the other needed for a line](bug-guesses-deadlocked.md)
- [A transaction near several limits ended its session again and again](bug-large-commit-never-ended.md)
- [A transaction with no request ID was refused for its reads](bug-reads-refused-without-an-id.md)
- [A transaction with a span starved behind statement lines](bug-span-starved-behind-lines.md)
- [A transaction with a span starved beside add locks](bug-span-starved-beside-add-locks.md)
- [A payment with a statement line guessed wrong for ever](bug-statement-line-starved.md)
- [Over long links, transfers kept failing on idle nodes](bug-window-stayed-narrow.md)
- [`seam check` exited 0 with replicas unchecked](check-passed-unchecked-replicas.md)
- [Transactions within the limits were refused](refused-within-the-limits.md)
- [Three setups that the manual warns of gave no sign](three-unguarded-setups.md)
- [A zone with a carriage return counted as another](zone-with-a-blank.md)
- [Between two clocks, the time stood still and nobody knew](time-lost-between-two-clocks.md)
- [A reader signed itself an admin's certificate](holder-signed-an-admin.md)
- [A capture that waited through an outage passed its deadline](bug-queued-capture-passed-late.md)
- [A restore took one node's old view of the place](bug-restore-took-one-nodes-view.md)
- [A node that restarted beside a cut link was never ready](cut-link-never-ready.md)
- [A clean stop waited two seconds for a silent peer](stop-waited-for-a-silent-peer.md)
- [`may-stop` waited for a store that had been replaced](may-stop-took-the-old-store.md)
- [After an upgrade from 0.1, a merged range refused reads for a minute](merged-range-was-withheld.md)
- [Brief pauses of a minority fail transfers](brief-pauses-fail-transfers.md)
- [Over long links, trials of more coordinators failed payments beside spans](bug-spreading-beside-spans.md)
- [The oracle ordered a scan against a span delete that had deleted nothing](oracle-scan-beside-an-idle-span-delete.md)
- [A raised `snapshot.rate` took effect late](raised-snapshot-rate-waits.md)
- [Transactions on open ranges failed while their session's home was closed](session-stayed-at-a-closed-home.md)
- [A node that woke from a pause called its ranges unavailable](status-blames-a-pause.md)
- [Status called a range available while its leader refused every read](status-misses-a-withholding-leader.md)
- [A feed that was far behind never caught up](bug-feed-never-caught-up.md)
- [A restore read each change once for every part](bug-restore-reread-the-changes.md)
- [A reverse scan for one key held a hundred values](reverse-scan-memory.md)
- [A wide scan logged an entry in every idle range](wide-scan-logs.md)
- [A node that caught up held all its requests until a flush ended](catch-up-waited-for-a-flush.md)
- [The undo of a delete advised an add of money that was back](undo-advised-a-second-add.md)
- [A cursor began anew after a restore](cursor-began-anew-after-a-restore.md)
- [Going back to 0.4 and upgrading again revived a revoked authority](going-back-revived-an-authority.md)
- [A salvage dropped logged writes to keys in a bad table](salvage-dropped-logged-writes.md)
- [A small table was split until its scans were slow](table-split-through-its-scans.md)
- [A Python program could hang in a fork](fork-hung-a-python-parent.md)
- [At the peak, history outgrew its collections](history-outgrew-its-collections.md)
- [A busy store kept the room of what it had collected](busy-store-kept-what-was-collected.md)
- [Expiry fell behind, and one span held up the others](bug-expiry-fell-behind.md)
- [A neighbor's policy began the ages again](bug-neighbors-reset-ages.md)
- [A merge waited for its idle neighbor's election](merge-waited-for-an-idle-neighbor.md)
- [Waiting digests kept gigabytes of replaced tables](digests-kept-replaced-tables.md)
- [A leader that is cut off describes its range's old members](cut-off-leader-describes-old-members.md)
