# The list of promises

This is everything that Seam's requirements and guides promise, but for targets of speed. Every release is checked against it
from outside, by someone who did not write the code. `scripts/promises.sh` makes the runs, and [the journal](../runs/promise-checks.md) has their verdicts.

A broken promise is a bug. The manual has those that are [still open](../../README.md#known-issues), and the [limits](../../docs/limits.md) that cannot be helped.
A promise keeps its number. Those that gave up availability for right answers are [in the journal](../decisions/lost-majority.md#promises-that-changed), as is [the first list](first-promise-list.md).

Under "checked by", a name in code type is [a check, a fault or a scenario](../../docs/promises.md) of `seam-chaos`, which judges real processes from outside.
A *storm* is `seam-chaos run`, and *replay* is [`seam-chaos replay`](../../docs/promises.md#the-replay). A name in *italics* is a test or a script of the simulator, with no such record.
Some of these scenarios are played only by hand, and not by the script or by CI: `threads-…`, `cold`, `returns`, `one-way`, `zone`, `heat`, `spread`, `twitchy`, `grow`, the three `clocks…`, and several `disk-…`, `limp…` and `overload…`.

## The main promises

| | promise | checked by |
| --- | --- | --- |
| P1 | A write is acknowledged only after a majority of its range's replicas have it on disk, synced. | `fsync`; replay, with the faults `power-…` and `slow-hail` |
| P2 | An acknowledged write is never lost while a majority of its range survives. Nothing that was confirmed as saved is ever lost, by a fault or by a step that Seam takes itself. | `durable`, `linearizable`; replay |
| P3 | Current reads are linearizable: gets, scans and counts, through any API, from any node. | `linearizable`, `across-keys`, `snapshot`, `deposed`; replay |
| P4 | A follower read at T returns exactly the committed state at T, or an error that can be retried. It is never partial or empty, not even while its replica is subsumed, cleared, split or merged. | `exact-at`, `shape`, `fold-one-down`, `cold`, `threads-…`; replay. Which error: replay only. |
| P5 | After any merge every key is in exactly one range. None is lost, and none is there twice. | `tiling`, `self-check`, `shape`, `durable` |
| P6 | No replica crashes over data that it deleted itself, as when two snapshots come 20 ms apart. Cleaning up for one never removes another's staged data. | `no-exit`; *`two_snapshots_20ms_apart`* |
| P7 | Old data is not deleted while an apply is pending or a read is looking at it. A replica that is subsumed stops serving before its data is cleared. | `exact-at` in `threads-gate`, `threads-clearing`, `threads-lifecycle`; replay; *`TestReadsDuringSubsumptionAtEveryInterleaving`* |
| P8 | Staged snapshot files do not pile up: they return to none. | `staged`; *`TestStagedBytesWith8000Ranges`* |
| P9 | Under overload, or with a majority lost, a request may be delayed or refused, but is never answered wrongly. | every check under `overload`, `kill-majority`, `pause-majority`, `shatter` |
| P10 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | every check in a storm; replay |
| P11 | It costs *only* time: no node exits or halts by itself, and once the fault has ended the cluster serves again, and becomes whole, with no operator. | `no-exit`, `recovery`, `self-check`. |
| P12 | A node that comes back with an old or empty disk catches up before it votes or answers. | faults `wipe`, `restore`, `forgetful`; `forgetful…`, `returns`, `elastic` |
| P13 | Each range is copied to three machines, unless five are asked for. Ranges split as they grow, or run hot with keys that do not just rise, and small neighbors merge, also with one node of three down. A replica that is far behind is rebuilt by snapshot. | `spread`, `heat`, `fold`, `fold-one-down`, `snapshot` |

## Reads

| | promise | checked by |
| --- | --- | --- |
| P14 | A current scan, count or batch get, through any API, is one snapshot, across ranges and pages, which its keys really passed through during the call. So are reads at the timestamp that `Instant` returns, and scans that a relay seals for many callers. | `snapshot`, `across-keys`; replay; relays: only `wide` at full size; idle ranges: *`TestIdleRangeThatIsWrittenJoinsTheAttempt`*, *`TestSharedInstantMissesNoWriteBeforeTheLastCallerJoined`* |
| P15 | A snapshot scan is the state at one timestamp, holds every write acknowledged before it began, and never holds back a write. | `snapshot`; replay |
| P16 | A scan is in key order, or in reverse if that was asked for. It is within its span and limit, and says truly whether there is more, and which key is next. A count is exact at its timestamp. | `shape`; replay |
| P17 | A recent read is exact at the timestamp that it reports. That is a few seconds old at most on a connected node, and never over a minute. | `exact-at`, `fresh`; "a few seconds": nothing yet |
| P18 | Reads at a timestamp are served for `history.keep`. One that is older, or ahead of the clock, is exact or an error. | `exact-at`; that it is served: replay only |
| P19 | A range with no majority still answers reads of the past from any replica that is left, up to its last write. | `alone`. [The last moments cannot be promised](../bugs/bug-survivor-behind.md). |
| P20 | A write reports its commit timestamp, and those of one key's versions strictly increase. `Modified`, `Created` and `Version`, and etcd's `mod_revision`, `create_revision` and `version`, are exact in every answer. | `timestamps`; the last two fields: replay only |
| P175 | `Client.BatchGet` reads all its keys at one timestamp, also if it is recent or of the past. | replay, through HTTP and gRPC, which call it; recent: *`TestBatchGetReadsEveryKeyAtOneTimestamp`* |
| P78 | `Client.Now` never falls, and covers every timestamp that the client was given. | *`TestNowCoversTimestampsThatWereGiven`*, *`TestNowKeepsGoingPastAReadingThatWasHeldUp`* |

## Writes

| | promise | checked by |
| --- | --- | --- |
| P21 | A conditional write is atomic, is refused only if its condition is false, and reports what the key held. | `conditions`; replay |
| P22 | An add never passes its floor, and is refused only if it would. | `floor`; replay |
| P23 | A write applies at most once, however the client or the node retries it. | `once` |
| P24 | A write that is made again with the same request ID and key, by any client, within `request.keep`, changes nothing and gets the first answer. That holds with any date or none, on the busiest key, and whatever has split, merged or restarted. Used for a different write to that key, the ID is an error. An ID on one key says nothing about another key. | `once`; replay; *`TestOneRequestIDPaysOnceWhateverItsDates`*, *`TestBusyKeyForgetsNoRequestID`* |
| P25 | A write with a dated request ID never applies twice, however late it is repeated. | `dated-ids`; replay |
| P26 | Any error of the Go client but `ErrUnknownOutcome` means that nothing changed, and that nothing will. So do etcd's `InvalidArgument`, `Unimplemented`, `PermissionDenied` and `ResourceExhausted`, and an `Unavailable` that a node sends. | `origin`, `once`; replay; the last two: *`TestWriteThatMayHaveAppliedEndsInACodeThatNoLibraryRepeats`* |
| P27 | An acknowledged span delete removed every key in it, no later than its timestamp, and no other key. It is atomic for each range, and a repeat under its request ID finds the same pieces. Its counts of keys are true. | `span-delete`; pieces and repeats: replay only; etcd's `deleted`: replay, inside a `Txn` |
| P28 | Every call is answered exactly once, and by its deadline. | nothing yet; replay fails on a call that outlasts it by 10 s |
| P61 | A key is any bytes up to 4 KiB, and a value any up to 1.5 MiB. Seam's own keys never show. A request that is wrong in itself gets a clear error, and changes nothing. | replay, with `--odd-keys` and `--largest-value`; *`TestMistakesAreRefusedAndChangeNothing`* |

## Transactions

| | promise | checked by |
| --- | --- | --- |
| P29 | A transaction happens wholly, at one timestamp, or not at all, even if its caller or its coordinator dies. It applies at most once, even with no request ID. | `balanced`, `durable`, `origin`; replay |
| P30 | No read sees half of one: no scan, and no follower read at any timestamp, whatever has split or merged. | `balanced`, `exact-at`, `bank`, `held-scan`; replay |
| P31 | Transactions, single writes and current reads are strictly serializable. | `across-keys`; replay |
| P32 | Its conditions and reads see the state just before it, spans included. It is refused only if a condition is false, and declined only if a floor would be passed or an add cannot be done. Then it names the leg, and changes nothing but what `Else` writes. | `conditions`, `floor`; replay |
| P33 | No other write to a key or span that it names has its timestamp, but for adds that return nothing. | replay only |
| P34 | With a request ID it applies once, from however many processes. Every repeat gets the first answer, even a decline, and says `Replayed`. The ID used for another transaction changes nothing. | `once`; replay. |
| P35 | A conflict is never an error, and no transaction starves. | only `sufficient` |
| P36 | A dead caller or coordinator costs a short wait. No lock or batch is left once the faults have ended. The loss of a range that is not the home holds up only its own keys. | `dead-coordinators`, `holds`; the last: *`TestSilentRangeHoldsUpOnlyThoseWhoNeedIt`* |
| P271 | While every node coordinates, all promises about transactions hold. An add gets a later timestamp than any change of its key that took effect before it. Floors hold in every version. | `bank-spread`, `bank-load-spread`; storms and replays with `--set txn.spread-from=1`; *`TestSeveralCoordinatorsInStorms`*, *`TestAddFollowsOneThatHasCommitted`* |
| P272 | A get, a write or a decline on a key with add locks gets its turn. Adds to it go on while one holder's home is away. | *`TestWhatNeedsAKeyAloneGetsATurnAmongAddLocks`*, *`TestFeesAreTakenWhileAHoldersHomeIsAway`* |
| P481 | Add locks are on by default, once the cluster is upgraded. No answer depends on there being only one sequencer, and adds go on when it is lost. Payrolls and small payments on the same accounts all apply once. | the lane `spreads`; `cards`; *`TestSpreadAddsStayInOrderAsTheirSequencerDies`*, *`TestAddsOfDifferentSequencersTakeTurns`*, *`TestPayrollsAndSmallPaymentsOnTheSameAccountsAllApplyOnce`* |
| P120 | Several adds to one key run in turn, each with its own floor. An add that requires its key declines the transaction if that is absent. | `replay-statement` |
| P121 | An entry's fields are its transaction's timestamp, and a counter's value and version after it. An account's entries, in the order of those versions, add up. | `replay-statement` |
| P170 | A span delete on the condition `NotPutSince` loses no entry that came after that timestamp. | *`TestArchivalSparesAnEntryThatCameAfterItsScan`* |
| P240 | A condition on the commit time holds exactly if the transaction's timestamp passes it, and no add leaves a total above its `max`. A `balanced` transaction whose adds do not sum to 0 changes nothing. | `replay`; *`TestStatementsComeOutInOrder`*, *`TestCommitTimeDecidesATransaction`*, *`TestMaxAndBalanceKeepTheBooks`* |
| P241 | A computed key has its own transaction's sequence number or timestamp, overwrites nothing, stays within the caller's certificate, and is the same in every repeat's answer. | `replay`; *`TestStatementsComeOutInOrder`*, *`TestComputedKeysSortAndNeverOverwrite`*, *`TestComputedKeyStaysWithinTheCertificate`* |
| P242 | No node ignores a `max`, a commit time or a computed key. Until `seam upgrade` they are refused. | `upgrade`; *`TestNewGuardsAwaitTheUpgrade`* |
| P243 | A capture and the release of an expired hold never get the same money. | `cards`; the packages' tests |
| P244 | A transaction of 8,192 keys happens wholly or not at all. A wide add is exact to 128 bits, and no other add takes or returns a total beyond 64. | *`TestPayrollIsOneTransaction`*, *`TestWideAddsHave128Bits`*, *`TestStatementsComeOutInOrder`* |

## HTTP and gRPC

| | promise | checked by |
| --- | --- | --- |
| P66 | Over HTTP and gRPC, any node answers for any key, with every promise about reads, writes and transactions. All pages of a scan show one timestamp. | replay |
| P67 | A request ID means the same request over HTTP and gRPC, in a batch, in the Go client and on the command line. | `replay-once`; the command line: *`TestRequestIDMeansTheSameThroughEveryInterface`* |
| P68 | Any reason but `OUTCOME_UNKNOWN` and `REQUEST_ID_FORGOTTEN` means that the call changed nothing. Limits are checked before the change. | replay; *`TestLimitsAreCheckedBeforeTheChange`* |
| P69 | Within `request.keep`, the status of a request ID says truly whether it was applied or declined, and when. | `replay-status` |
| P180 | A write over HTTP needs a request ID, so no repeat by a library or a proxy applies it twice. Every library keeps its connections. | *`TestNoWriteOverHTTPAppliesTwice`*, *`TestEveryLibraryKeepsItsConnection`* |
| P181 | A question about a request ID names its kind, or is refused. `seam request-status` succeeds only for a request that applied. | *`TestSingleWriteIsNotCalledAbsentForWantOfItsKey`*, *`TestRequestStatusSucceedsOnlyForWhatApplied`* |
| P182 | A gRPC call is answered just before its deadline, with each outcome of a batch. `Now` gives the cluster's time only while the node is sure of it. | *`TestTransactionThatWaitsDoesNotHideTheOutcomesOfItsBatch`*, *`TestNodeTellsTheTimeOnlyWhileItIsSure`* |

## The packages for TypeScript and Python

`seam-chaos` drives neither package, so no replay judges their answers.

| | promise | checked by |
| --- | --- | --- |
| P183 | A package fails over and retries by itself, under one request ID and one date from the cluster's clock, so no write applies twice. | *`TestBooksAreExactWhileNodesAreFrozenAndKilled`*, which compares the answers with the books of a real cluster |
| P184 | An error says that nothing changed only if no attempt may have applied. Bad input is refused before anything is sent, and one bad transaction does not harm its batch. | *`TestEachPackagePassesItsOwnTests`* |
| P185 | A package's scan shows one timestamp. Its feed gives each change once and in order, and moves to another node by itself. | *`TestEachPackagePassesItsOwnTests`*; feeds: *`TestBooksAreExactWhileNodesAreFrozenAndKilled`*; scans under faults: nothing yet |

## The etcd API

| | promise | checked by |
| --- | --- | --- |
| P37 | `Range`, `RangeStream`, `Put`, `DeleteRange` and `Txn` mean what they do in etcd, field by field and error by error, but for the differences that etcd.md lists. `etcdctl`, etcd's clients and its STM work unchanged. | a storm for values and revisions; replay for `version`, `create_revision`, `count`, `more`, `deleted`, `prev_kv` and compares; sorting, filters and `RangeStream` under faults: nothing yet. Broken: `stm-beside-a-lost-range`. |
| P38 | A `serializable` read is answered by the contacted node's own replica, if it has one. | `alone` |
| P58 | A read of other keys at the `header.revision` of a current etcd `Range` holds every write that was acknowledged before that `Range` began. etcd's STM and `make-mirror` rely on it. | `replay-revision` |
| P160 | A double prints a new revision unchanged, unless its range is half a second ahead of the clock. A revision that a caller sends is never rounded. `--json` has no number that a double would round. | *`TestRevisionsSurviveADouble`*, *`TestTimestampsAreAsRoundAsTheirRateAllows`*, *`TestJSONHasNoNumberThatAScriptWouldRound`* |
| P150 | A watch gets every change from its start on, once and in order, with its true `prev_kv` and one whole revision in each response, also when its client resumes on another node. A slow one takes bounded memory, and holds up no other. | `etcd-watch`; the last: *`TestSlowWatcherTakesBoundedMemoryAndMissesNothing`*, *`TestQuickReaderDoesNotWaitForASlowOneOfItsRevision`* |
| P151 | A watch's progress never goes back, and never overtakes an event. | `etcd-watch` |
| P152 | Only "compacted" cancels a watch. After `Compact`, the etcd API refuses older revisions, and still serves that one. | `etcd-watch`; *`TestCompact`* |
| P153 | A watch with no start gets every write that is sent after it was confirmed. A progress request is answered only once the stream has every write that was acknowledged before it. | *`TestWatch`*, *`TestProgressNeitherOvertakesNorGoesBack`* |

## Pins, settings and the audit trail

| | promise | checked by |
| --- | --- | --- |
| P70 | Until a pin ends, every replica serves exact reads at its timestamp. It never ends early. | `replay-pin`, `replay-read` |
| P71 | A pin of the present has every write that was acknowledged before the command began, and none that is sent after it returns. | `replay-snapshot`, `replay-pin` |
| P72 | A change of settings is made whole or not at all, reaches every node that does not override it, and outlasts restarts. No request for keys waits for the first range's settings or pins. | *`TestSettingsChangeWithoutARestart`*, *`TestOtherRangesServeWithoutTheFirst`* |
| P73 | The audit trail names who changed the cluster. It names who deleted a span, unless that node was killed or flooded. No API alters an entry. | *`TestAuditTrailNamesWhoDeleted`*, *`TestOnlyAdminsAndNodesReachIt`* |
| P60 | Settings as small as 8 KiB, 8 entries and 1 s work. | every storm, at 16 KiB, 16 entries and 1 s; `wide`, at 8 KiB |

## Clocks, disks and networks

| | promise | checked by |
| --- | --- | --- |
| P39 | No answer depends on a clock. No caller and no single clock expires a request ID early, or moves a range's time far ahead. One wrong clock, however wrong, is ignored. | `clocks`, `clocks-all`, `clocks-storm`; with transactions' IDs and other faults: replay |
| P40 | A range keeps serving while a majority of its recorded voters can be reached, however long a fault lasts. One cut link stops nothing. A voter that was dropped early (P291) is no longer one of those. | `progress`; faults `lasting-…`; `disk-needed`, `one-way`, `zone` |
| P171 | Stores that share no range rest their heartbeats. That delays no message between them, and one that died meanwhile is given up on once it is needed. | *`TestRestingPeerIsUsedAtOnce`*, *`TestPeerThatDiedWhileItRestedIsGivenUpOnWhenAsked`* |
| P41 | A full, hung or failing disk loses no write. Full disks take reads and deletes, and all is well again once there is room. | `disk-…`, `fsync`. |
| P42 | Damage to any file of one node gives no wrong answer, and the node comes back by itself. Bytes that change between two nodes are refused. | fault `damage`; `corrupt`, `unmended`; replay. Broken, for two nodes: `two-stores-cannot-open`. |
| P43 | A replica that differs from a majority of independent ones is found, stops serving and is rebuilt. Any other difference stops the range until there is such a majority, or until `seam range keep` names a replica. | `corrupt`, `disputed` |
| P186 | A replica that knows of a difference from its peers stays silent through elections, restarts, splits and merges. | *`TestWrongLeaderStaysSilentAfterItsTerm`*, *`TestKnownDifferenceEndsInAVerdictWhateverHappens`*, *`TestDifferenceFollowsItsKeysThroughASplitAndAMerge`* |
| P44 | A whole cluster recovers from a power cut by itself. Two of three serve after one restarts while the third is dead. Rebooting machines in turn, each once `/readyz` passes, stops no range. | `restart`, `reboot-in-turn`; fault `reboot-all` |
| P290 | With four nodes or more, a clean stop and a reboot stop no range, whenever another node dies. With three, that holds once the other is down. A reboot during another node's maintenance also stops none, but among three nodes, or four whose other two share a zone. An image of the stop is an old disk. | `second-failure`, `rolling`; replay, with `stop` beside `restore` and `clone`; *`clean_stop_proves_itself`*, *`TestCleanRebootsBesideADeadNodeStopNoRange`*, *`TestImageOfACleanStopIsAnOldDisk`*, *`TestTwoKeepersAreTakenOnlyIfTheyAreApartAndAFellowHasStopped`* |
| P483 | A full stop outlasts the loss of a zone, if there are three and each has two nodes. | *`TestAFullStopOutlastsAZoneOrAMachine`*, *`TestHalfOfItsKeepersVouchForANodeThatHasNotRebooted`*; from outside: nothing yet |
| P291 | While a dead node is being replaced, its fellows may lose power. If it returns first, it votes again without a copy. If a fellow is lost first, a salvage keeps every write. | `second-failure`; *`dead_voter_is_dropped_early`*, the simulator's rehearsals |
| P303 | At version 4 a write waits for one sync on each voter, and P1 and P42 still hold. A torn last write is not taken for damage, and one bad page of an acknowledged write loses nothing. | `fsync`, `corrupt`; replay, with `power-…` and `slow-hail`; *`TestEveryStateOfACopiedWrite`*, *`TestBadEndOfEveryLogWithCopiesLosesNoWrite`* |
| P304 | A value that is kept apart from its key outlasts power cuts and the freeing of its neighbors. A value file that is lost, swapped or damaged is found. Dead values' space returns, also on a busy node. | `space`, `corrupt`, fault `damage`; replay, with `power-…`; *`TestPowerCutsCostNoValueAndLeaveNoFile`*, *`TestValueFileThatIsLostOrSwappedIsFoundAtTheStart`*, *`TestStormsWhileValuesAreGathered`*, *`TestBusyStoreKeepsItsDeadValuesBounded`*. A power cut of real processes while values are being freed: nothing yet. |
| P45 | Under overload a node keeps serving, within 1.25 times `node.memory`. One client can neither fill its memory, nor end it, nor shut the others out. | `overload…`, `hostile`, `costly`, `intruder`. Broken: `flood-of-large-writes`. |
| P172 | A crowd of large lists waits in turn, and all are answered, but one whose turn would come after its deadline is refused at once. A node that turns away an unlimited Go client hands over its leaders. | `swamped`; *`TestEveryListOfACrowdIsAnswered`*, *`TestListWhoseTurnWouldComeTooLateIsRefusedAtOnce`*, *`TestNodeThatTurnsClientsAwayGivesUpItsLeaders`* |
| P490 | A busy node leaves a Go client's connection unread for 20 ms at most, and holds back no answer for want of a further request. | *`TestOnlyAThinBusyStreamRests`*, *`TestHeldAnswersNeedNoFurtherRequest`*; under faults: nothing yet |
| P59 | A node's Raft logs stay within `log.max-bytes`, and its staged snapshots within `snapshot.max-staged-bytes`, but for one large snapshot alone. | `TestLogsStayWithinTheirSettingUnderFastWrites` and `TestSnapshotFinishesThoughWritesWouldFillTheLogsMeanwhile`, for the logs. |

## A lost majority

| | promise | checked by |
| --- | --- | --- |
| P48 | A node is said to be free to stop, is retired or is declared gone only if every range keeps a majority. `seam node remove --force` also needs a safe quorum without the node. It returns once its ranges have dropped the node, and outlast reboots. | fault `impatient`; `elastic`, `unheard`, `undecided`; the wait: *`TestRangesOutlastARebootRightAfterAForcedRemoval`* |
| P49 | No command lets a range go on without a safe quorum. `seam salvage` loses nothing outside the spans that it names, and nothing in them up to the time that it shows. After one lost disk and mere reboots it loses nothing at all. | `undecided`, `salvage-…`; replay, with `--salvage` and `--strand` |
| P63 | If either of two lost disks can still be read, a node that is started on it loses nothing, though after a reboot that takes a salvage. `seam salvage` can be run again if it is interrupted, and changes no data in the old folders. | `salvage-…`; *`TestSalvageAfterADeathAndARebootLosesNothing`* |
| P74 | After a salvage no retry pays twice while the doubt stands. Transactions among sound spans are whole. | `salvage-…`; replay, with `--strand` |
| P176 | A merge spreads no doubt, even if it is made by hand. | `salvage-twice`; *`TestMergeByHandSpreadsNoDoubt`* |
| P187 | A span's `until` and its doubt are true even if a survivor had logged a merge or a doubt, and not yet applied it. | `salvage-merges`, which CI plays and the script does not; *`TestSalvageOfASurvivorThatIsCutOffInAMerge`*, *`TestDoubtThatATailRaisesIsTheSources`* |
| P75 | An ended node never serves again. A restored cluster is another cluster, and its clients get nothing from the old one's nodes. | `salvage-two-of-three`; *`TestSalvageFromOneSurvivor`* |
| P76 | `seam restore` loads exactly what the files hold, request IDs included. It refuses damaged files, and can be run again if it is interrupted. Until `seam open`, only administrators are served. | `salvage-…`; replay, with `--salvage`; *`TestRestoreRefusesBadFilesAndThenTakesGoodOnes`*, *`TestRestoreKeepsTheOldClientsOut`* |

## Backups

| | promise | checked by |
| --- | --- | --- |
| P110 | A restore of any time that a backup covers equals a scan at that timestamp, whatever split, merged or failed meanwhile. Any other time is refused. | `backup`; replay, with `--backup`; *`TestBackupsInStorms`*, *`TestEveryCoveredTimeIsRestoredAndNoOther`* |
| P111 | After a restore, a request ID that had applied by that time gets its first answer, and any other applies once. | `backup`; replay, with `--backup`; *`TestBackupUndoesAMistake`* |
| P478 | A standby serves nobody until `seam open`. It then equals a restore of its time, request IDs included, whatever was killed, pruned or lost, and has all that its place had unless `--as-it-is` is given. | `standby`, `standby-place-lost`; *`TestStandbysInStorms`*, *`TestStandbysOfARewrittenClusterInStorms`*, *`TestStandbyFollowsAnEncryptedBackup`* |
| P479 | A standby takes the real cluster's settings, policies and audit trail, and its own prevail. It stops at a fork, and waits at the last whole time beside a lost range. An opening that is interrupted can be run again. | *`TestWhatAnOperatorSetsOrEndsOnAStandbyPrevails`*, *`TestStandbysInStorms`*, *`TestAStandbyTakesBackARoundHoweverLongItHasWaited`*; at a fork or beside a lost range, from outside: nothing yet |
| P112 | A backup has every write that was acknowledged before its command began. It outlasts that command, and the node that runs it. | `backup`; replay, with `--backup`; *`TestFollowingOutlastsItsCommandAndItsOwner`* |
| P113 | A backup that lacks its earlier files or its history is full, and never has a gap. Pruning keeps every time that it was asked to. | *`TestBackupIsFullOnceItsFilesOrItsHistoryAreGone`*, *`TestPruningKeepsEveryLaterTime`* |
| P188 | No backup succeeds if it rests on a file that S3 has archived or denies. An archived backup on which nothing rests blocks no new one, and no prune. | *`TestBackupRestsOnNoArchivedFile`*, *`TestBackupRestsOnNoFileThatThePlaceDenies`*, *`TestArchivedBackupThatNothingRestsOnHoldsUpNothing`*; the real S3: nothing yet |
| P114 | An import of an export gives every key its bytes. A bad row is named by its line. Neither an import nor the restore of a prefix replaces a value unasked. | *`TestExportAndImportKeepEveryByte`*, *`TestABadRowIsNamedByItsLine`* |
| P222 | Beside a range with no majority, a following backup saves the others, and lets their history go. Once the range is back, every time in between can be restored. | `backup-partial`; *`TestBackupGoesOnBesideALostRange`* |
| P220 | An archival deletes only versions that it has read back from its place, whenever it is killed and whatever is written meanwhile. A feed marks just those deletions. | `archive`; *`TestLateWritesStayAndFeedsMarkTheRest`*, *`TestRunThatStopsAfterAnyFileLosesNothing`*, *`TestNothingIsDeletedUnlessItIsReadBack`* |
| P301 | A following backup of an idle cluster writes almost nothing, and its place still has every write. A copy of the cluster that writes there is seen as a fork. | *`TestIdleClusterWritesAlmostNoBackups`*, *`TestBackupSkipsIdleRangesAndHasEveryWrite`*, *`TestCopyOfAnIdleOwnerIsSeen`*, *`TestArchivedManifestIsJudgedByItsName`* |
| P488 | After two copies of a cluster have raced to back up, a restore of either one's times refuses until the operator chooses. That holds if one manifest is archived or damaged, unless it is a full backup of a later time than the other. It does not hold if manifests of both are archived. | *`TestRestoreAsksAboutARivalThatCannotBeRead`*, *`TestNoArchivingHidesARivalThatANameShows`*; from outside: nothing yet |
| P489 | `seam restore --deleted-from` brings back just the keys that were deleted in that period, each with the value that it lost, also beside a range with no majority. | *`TestDeletedKeysAreFoundBesideALostRange`*; from outside: nothing yet |
| P302 | Seam asks no metadata service for credentials unless it is told to use a role. | *`TestRoleIsUsedOnlyWhenAskedAndKeptUntilItExpires`*, against a mock |

## Feeds

| | promise | checked by |
| --- | --- | --- |
| P140 | A feed has every change to its span once, by timestamp and then by key, whatever splits, merges or fails. A span delete is a deletion of each key that had a value. | `feed`, `feed-copy`, `etcd-watch`; *`TestFeedsInStorms`* |
| P141 | A copy that is kept up to a checkpoint equals a scan at it. A feed that resumes there goes on with the next change. | `feed-copy`; *`TestFeedsInStorms`*, *`TestACopyFromTheFeedEqualsTheStore`* |
| P142 | A feed from now has no write that was acknowledged before it began, and all that are sent after its first checkpoint. | *`TestAFeedFromNowLeavesOutWhatWasAcknowledged`* |
| P143 | A reader that is too far behind gets an error, and never a gap. Slow readers cannot exhaust a node. | *`TestASlowFeedShowsInStatusAndThenFailsWithoutAGap`*, *`TestFeedsThatNobodyReadsAreRefusedBeforeTheyFillTheNode`*, *`TestStalledFeedsLeaveMemoryToSpare`* |
| P144 | `seam status` and the metrics show an open feed that has fallen behind. | *`TestASlowFeedShowsInStatusAndThenFailsWithoutAGap`*, *`TestTheSlowestFeedShowsUntilItsReportsStop`* |
| P189 | A position resumes on any node of its cluster, through the Go client, gRPC or the command. Another cluster refuses it, even one that was restored from the first. | *`TestAFeedResumesOnlyInTheClusterOfItsPosition`*, *`TestWatchResumesOnAnyNodeOfItsClusterAndOnNoOther`* |
| P221 | A cursor keeps its span's history, and no other, until it is advanced or dropped, or passes its limit of time or bytes. It is `new` until its first advance. Only its creator and an admin can change it. | `archive`; *`TestStormsWithCursors`*, *`TestMergeKeepsToTheGCLimit`*, *`TestCursorKeepsOnlyItsPrefixForItsReader`*, *`TestCursorEndsOnceItKeepsTooManyBytes`* |
| P484 | A cursor whose reader is gone cannot fill a disk. It ends by size only after two minutes above `cursor.max-bytes` without shrinking, and a watch of it then says so. | *`TestCursorEndsOnceItKeepsTooManyBytes`*, *`TestOnlyACursorThatGoesOnKeepingTooMuchEnds`*; under faults: nothing yet |
| P275 | A feed, a backup, a pin or a wide scan logs nothing in idle ranges, and misses no later write to one, through elections, merges, restarts and an old disk. | `feed`, `feed-copy`, `backup`; *`TestFeedSkipsIdleRangesAndMissesNoWriteToThem`*, *`TestFloorsInStorms`*, *`TestRangeLogsTheFloorBeforeItTrustsAnOldDisk`* |
| P300 | A feed over HTTP has the promises of the others, and takes their positions. One that cannot go on breaks its connection. | *`TestFeedAndCursorsOverHTTP`*; under faults: nothing yet |

## Operating a cluster

| | promise | checked by |
| --- | --- | --- |
| P46 | Replicas go to different zones, then machines, and are rebuilt after `node.dead-after`. A slow node loses its leaders, and gets them back. | `spread`, `rebuild`, `twitchy`, `limp…` |
| P173 | A node that comes back applies its backlog in turns with its other work. Until it has caught up, it gets leaders only from a slower node. | *`TestReturningStoreAppliesItsBacklogOverManyRounds`*, *`TestLaggingStoreRelievesOnlyAFarSlowerLeader`* |
| P100 | With five replicas, ranges serve, split and merge through any two dead machines, one dead and one rebooted, or a lost zone of three. A current read takes one round trip. | `five`, `five-ledger`; replay, with `--replicas 5`; *`five_replicas`* |
| P101 | The number of replicas changes either way, for the cluster or a span, while it serves. No range lies across a policy's bound for long, and none merges across one. Five on too few nodes is refused. | `policies`, `five-ledger`; *`TestPoliciesFromTheCommandLine`* |
| P102 | A range with a zone for its leader keeps a replica there, and is led from there while that is well. | *`five_replicas`*, *`TestPoliciesFromTheCommandLine`* |
| P47 | Nodes are added, removed, upgraded and restarted by SIGTERM without failing a request. A cluster grows from one node, and shrinks to three, and loses nothing. | `grow`, `rolling`, `upgrade-calm`, `elastic` |
| P50 | A node never forms a cluster by itself, and `seam init` fails harmlessly on one that is in a cluster or can see one. | faults `init-again`, `new-cluster-at-old-address` |
| P51 | Copied, swapped and foreign folders, and reused addresses, lose no write. Of two processes with one store's identity, one counts. Backups that are started together stay out of their cluster. A Go client sends nothing to another cluster. | faults `clone`, `swap-folders`, `foreign-folder`, `reuse-address`; *`TestCopyOfAWholeClusterStaysApart`* |
| P52 | No step that cannot be undone is taken on a hint. Data that was set aside is deleted only once every range has three good replicas. | `kept`; *`TestKeptDataGoesOnlyOnTheRangesWord`* |
| P53 | What the nodes say of unavailable ranges agrees, within 8 s, with what a client can do. `/readyz` and `seam check` tell the truth, and `seam check` says when it could not see every replica. | `script` in every storm; `self-check`; `swamped` |
| P54 | Disk space returns once deleted data is older than `history.keep`. | `space`; `scripts/archival.sh` |
| P55 | A node refuses, untouched, a folder of another format or cluster. A replica that cannot apply an entry halts, and leaves its node running. | fault `foreign-folder`; *`TestNewerFormatIsRefused`*, *`TestSenselessVersionLeavesOtherRangesServing`* |
| P56 | Nobody without a certificate can stop a node, or read or change anything. A certificate allows only its role and its prefixes, through any API and in both branches of a transaction. Only a node may send a transaction's steps. A revoked certificate loses its connections within two seconds. Every admin action is logged. | `access`, `replay-access`, `intruder`, `forger`; *`TestCertificatesLimitTheAPI`*, *`TestCertificatesLimitFeeds`*, *`TestOnlyANodeMaySendSteps`* |
| P57 | A command exits with 0 if it succeeded, and otherwise with one clear line and a code that says truly whether anything may have changed. Its JSON keeps its shape. | the shapes that a storm reads; the rest: nothing yet |
| P62 | A node always starts with the same command line, on a current, old or empty folder. Addresses may change or pass to other nodes, so long as `--join` leads to some node. | faults `wipe`, `restore`, `swap-folders`, `reuse-address` |
| P64 | Certificates are renewed, and their authority replaced, with no restart. A node can go back to the old program until `seam upgrade`, and the cluster's version never falls. | `upgrade`; *`TestRenewalNeedsNoRestart`* |
| P65 | Each split and merge is counted once. The metrics are there even when they are 0, and while the disk hangs. | nothing yet |
| P77 | Every release opens the folders of 9dd52c34, with every key, version and request ID, even if the nodes were killed or the power fails meanwhile. But the repeat of a transaction from [before a recovery in place](../../docs/upgrading-older.md#after-an-earlier-recovery) gets "outcome unknown". | *`TestOldFoldersOpenWhole`*, *`TestPowerCutDuringAnUpgradeIsHarmless`* |
| P79 | A rolling restart behind a proxy fails no call. A node serves on if nobody reads its log. | *`TestRollingRestartsBehindAProxyFailNoCall`*, *`TestNodeOutlivesTheReaderOfItsLog`* |
| P177 | Writes resume within 5 s of a node's unannounced death, and usually within 1 s. | `failover`, which is not in the script |
| P178 | The tutorial's commands print what it shows, and the reference has every command, setting, metric and error. | *`TestTutorial`*, *`TestReference…`* |
| P174 | Programs build from the Go client's own module, without the node's dependencies, and from a checkout. | *`TestProgramsBuildFromTheClientsModuleAndFromACheckout`* |
| P190 | The folders, backups, archives and salvages of every earlier release open whole. Nodes of 0.4 run beside this release until `seam upgrade`, and older ones are upgraded with a full stop or through the releases between. | `upgrade`, `upgrade-calm`; *`TestOldClusterKeepsItsRecordsThroughAnUpgrade`*, *`TestOldBackupsRestoreWhole`*, *`TestOldSalvageKeepsItsDoubt`*, *`TestClusterOfAnOlderRelease`* |
| P191 | After an upgrade from 0.2 or 0.1, a replica answers nothing until it has matched its peers, also in its locks and its records of calls. | *`TestInheritedReplicasAnswerNothingUntilTheyMatch`*, *`TestRecordOfACallThatWasSwappedBeforeTheUpgradeIsFound`* |
| P192 | With TLS, a node serves no data until it has heard the cluster's time. The Go client sends plain text only if it is told to. | *`TestNodeServesNoDataUntilItHasHeardTheTime`*, *`TestPlainTextMustBeAskedFor`* |
| P193 | A node that is catching up does not make clients send its leaders' requests twice. | *`TestLaggingNodeSaysThatItIsSlowAndNotThatItDrains`*, *`TestCallsGoStraightToADrainingNodeOnlyWhileItLeads`*. It can still slow them: `restart-near-the-peak`. |
| P194 | Writes leave a frozen node as soon at a later freeze as at its first. A node that keeps freezing gets no leaders. | *`TestWritesLeaveAStalledNodeAsSoonAtTheFifthStallAsAtTheFirst`*, *`TestNodeThatKeepsStallingGetsNoLeadersUntilItStops`* |
| P195 | A range that wants five replicas, and must stay at three, spreads those over the zones. | *`TestAnyRangeComesToItsPolicy`* |
| P196 | A range's load counts bytes and scanned keys. Emptied ranges merge though scans cross them. | *`TestLoadIsCountedByCost`*, *`TestRangesMergeThoughScansPassThroughThem`* |
| P197 | The programs in `examples/` never pay twice, even after `request.keep`. | *`TestNoExamplePaysAgainOnceItsIDIsForgotten`* |
| P292 | `seam node may-stop` succeeds only if each of the node's ranges goes on without it. | *`TestNodeMayStopOnlyOnceADeadFellowIsReplaced`*, *`TestStatefulSet`* |
| P293 | After the loss of any two of five or more machines, settings change, a bystander can be drained, and a new node gets ready. | *`TestLostRangeHoldsUpNoBystander`* |
| P487 | Once transactions have been spread for ten seconds, and their homes have grown, the loss of any two of five or more machines leaves no add lock on a healthy account. | *`TestBusyHomeOutlastsAnyTwoMachines`*; from outside: [runs by hand](../decisions/second-failures.md#homes-under-load) |
| P485 | Beside a range with no majority, a running node that holds none of its replicas can be removed, and no other can. | *`TestARangeThatDoesNotAnswerHoldsUpOnlyTheRemovalOfThoseThatMayBeInIt`* |
| P294 | A distant zone leads the spans whose policy names it. A zone that is away is not copied for twelve times `node.dead-after`. | *`TestDistantRegionLeadsOnlyIfAskedAndWell`*, *`TestRegionThatIsAwayIsNotCopied`* |
| P276 | `range.max-bytes` holds among any number of ranges if it is set. Consistency checks read under 20 MB a second on a node. | *`TestRangesGrowWithTheirNumberUnlessTheLimitIsSet`*, *`TestChecksReadLittleAtAnySizeAndKeepUpWithTheirTurns`*. No run has had such a node. |
| P486 | Beyond 10,000 replicas on a node, a range that a caller asks for elects its leader before the idle ones. | *`TestIdleRangesFailOverInTurnUnlessTheyAreWanted`* |
| P245 | A key under `--expire-after` is deleted, and never before it has gone unwritten for that long. A sweeper that was paused deletes nothing by an old scan or a stale policy. | `expiry`; *`TestStormsWithExpiry`*, *`TestKeysExpireAndNeverEarly`*, *`TestNoKeyAgesByALeapOfTheClock`*, *`TestPausedSweeperDeletesNothingThatIsNoLongerDue`* |
| P482 | Keys expire however often nodes restart. Those that are there when an expiry is set, set again or shortened, or are restored, count as written then. | `expiry`; *`TestKeysExpireThroughRestartsAndNeverEarly`*, *`TestAgesOutlastRestarts`*; set again or shortened: only *`TestExpiryThatIsSetAgainBeginsAnew`*, *`TestExpiryThatIsShortenedBeginsAnew`* |
| P246 | Each transaction that writes is counted once by its outcome, and the slowest are logged with their request IDs. | *`TestEachTransactionIsCountedOnceAndSlowOnesAreLogged`* |
| P305 | `seam certs list` shows each certificate once, with its true state. A node warns before a caller's certificate expires. | *`TestListShowsEachCertificateOnceEvenIfItsFolderIsGone`*, *`TestCallerCountsUntilItRenewsOrStaysAwayOrIsRevoked`* |
| P385 | An append-only certificate creates and reads under its prefix, and never changes or deletes there, through any API. Of racing puts one succeeds, and a repeat gets its first answer. | `append-only`; *`TestAppendOnlyPutsCreateOnce`*, *`TestAppendOnlyEntriesNeverChange`*, *`TestAppendOnlyIsNeverTakenForMore`* |
| P386 | Refusals reach the audit trail, at a bounded rate, and all are counted. | *`TestRefusalsReachTheTrailAtABoundedRate`* |
| P387 | An encrypted place shows no key or value, takes no clear text, and restores exactly with any one identity that its latest command named. Without one nothing loads. Damage shows without one. | the lane `encrypted`; *`TestEncryptedBackupRestoresOnlyWithAnIdentity`*, *`TestEncryptedBackupNoticesDamageWithNoIdentity`*, *`TestEncryptedSalvageAndArchive`*, *`TestKeyFilesWorkAsPeopleSaveThem`* |
| P480 | A backup that names a new recipient prints only a time that this recipient alone can restore. | *`TestBackupReportsOnlyATimeThatItsRecipientsCanRestore`* |
