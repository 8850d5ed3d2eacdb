# The first list of promises

This is the list as it stood until 9dd52c34. [The present one](promise-list.md) keeps its P numbers.

This is everything that Seam's requirements and documents promised at commit 59bf68e, but for targets of speed. Every release is checked against it
from outside, by someone who did not write the code, and [the journal](../runs/promise-checks.md) has each check's runs and verdicts.
A promise may be added, and a check may be added or made stricter. **None may be dropped, narrowed or given an exception**, and each one that is broken is a bug.

A source is the **requirements** that Seam was built to, or a file of the project as it was at that commit; `client` is that package's doc comments.
"Checked by" names only what judges real processes from outside. A name in code type is [a check, a fault or a scenario](../../docs/promises.md) of `seam-chaos`.
A *storm* is `seam-chaos run`, and *replay* is [`seam-chaos replay`](../../docs/promises.md#the-replay). "Nothing yet" does not mean that no test of a package covers it.

## The main promises

| | promise | source | checked by |
| --- | --- | --- | --- |
| P1 | A write is acknowledged only after a majority of its range's replicas have it on disk, synced. | requirements; README 1 | `fsync`; replay, with the faults `power-…` and `slow-hail` |
| P2 | An acknowledged write is never lost while a majority of its range survives. Nothing that was confirmed as saved is ever lost, by a fault or by a step that Seam takes itself. | requirements; README 1 | `durable`, `linearizable`; replay |
| P3 | Current reads are linearizable: gets, scans and counts, through either API, from any node. | requirements; README 2 | `linearizable`, `across-keys`, `snapshot`, `deposed`; replay |
| P4 | A follower read at T returns exactly the committed state at T, or an error that can be retried. It is never partial or empty, not even while its replica is subsumed, cleared, split or merged. | requirements; README 3 | `exact-at`, `shape`, `fold-one-down`, `cold`, `threads-…`; replay. Which error: replay only. |
| P5 | After any merge every key is in exactly one range. None is lost, and none is there twice. | requirements; README 4 | `tiling`, `self-check`, `shape`, `durable` |
| P6 | No replica crashes over snapshot data that it deleted itself. Cleaning up for one snapshot never removes another's staged data. | requirements | `no-exit` |
| P7 | Old data is not deleted while an apply is pending or a read is looking at it. A replica that is marked destroyed stops serving before its data is cleared. | requirements; R4, R5, R13 to R16 | `exact-at` in `threads-gate`, `threads-clearing`, `threads-lifecycle`; replay |
| P8 | Staged snapshot files do not pile up: they return to none. | requirements | `staged` |
| P9 | Under overload, or with a majority lost, a request may be delayed or refused, but is never answered wrongly. | requirements; README 5 | every check under `overload`, `kill-majority`, `pause-majority`, `shatter` |
| P10 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | requirements; README 6 | every check in a storm; replay |
| P11 | It costs *only* time: no node exits or halts by itself, and once the fault has ended the cluster serves again, and becomes whole, with no operator. | requirements; README 6; promises.md | `no-exit`, `recovery`, `self-check` |
| P12 | A node that comes back with an old or empty disk catches up before it votes or answers. | requirements; README 6 | faults `wipe`, `restore`, `forgetful`; `forgetful…`, `returns`, `elastic` |
| P13 | Each range is copied to three machines. Ranges split as they grow or run hot, and small neighbors merge, also with one node of three down. A replica that is far behind is rebuilt by snapshot. | requirements; README | `spread`, `heat`, `fold`, `fold-one-down`, `snapshot` |

## Reads

| | promise | source | checked by |
| --- | --- | --- | --- |
| P14 | A current scan or count is one snapshot, across ranges and pages, which its keys really passed through during the call. So are reads at the timestamp that `Instant` returns. | client; architecture.md R23 | `snapshot`, `across-keys`, `wide`; replay. `Instant` and `ForPaging`: replay only. |
| P15 | A snapshot scan is the state at one timestamp, holds every write acknowledged before it began, and never holds back a write. | client | `snapshot`; replay |
| P16 | A scan is in key order, within its span and limit, and says truly whether there is more, and which key is next. A count is exact at its timestamp. | client; kv.proto | `shape`; replay |
| P17 | A recent read is exact at the timestamp that it reports. That is a few seconds old at most on a connected node, and never over a minute. | client; promises.md | `exact-at`, `fresh`; "a few seconds": nothing yet |
| P18 | Reads at a timestamp are served for `history.keep`. One that is older, or ahead of the clock, is exact or an error. | operations.md; etcd.md | `exact-at`; that it is served: replay only |
| P19 | A range with no majority still answers reads of the past from any replica that is left, up to its last write. | operations.md | `alone` |
| P20 | A write reports its commit timestamp, and those of one key's versions strictly increase. `Modified`, `Created` and `Version`, and etcd's `mod_revision`, `create_revision` and `version`, are exact in every answer. | client; item.proto; etcd.md | `timestamps`; the last two fields: replay only |

## Writes

| | promise | source | checked by |
| --- | --- | --- | --- |
| P21 | A conditional write is atomic, is refused only if its condition is false, and reports what the key held. | client | `conditions`; replay |
| P22 | An add never passes its floor, and is refused only if it would. | client | `floor`; replay |
| P23 | A write applies at most once, however the client or the node retries it. | client; etcd.md; R3 | `once` |
| P24 | A write that is made again with the same request ID and key, by any client, within `request.keep`, changes nothing and gets the first answer, whatever has split, merged or restarted. Used for a different write to that key, the ID is an error. An ID on one key says nothing about another key. | client; operations.md; kv.proto | `once`; replay |
| P25 | A write with a dated request ID never applies twice, however late it is repeated. | client; operations.md | `dated-ids`; replay |
| P26 | Any error of the Go client but `ErrUnknownOutcome` means that nothing changed, and that nothing will. So do etcd's `InvalidArgument`, `Unimplemented` and `PermissionDenied`. | client; etcd.md | `origin`, `once`; replay |
| P27 | An acknowledged span delete removed every key in it, no later than its timestamp, and no other key. It is atomic for each range, and a repeat under its request ID finds the same pieces. Its counts of keys are true. | client; etcd.md | `span-delete`; pieces and repeats: replay only; etcd's `deleted`: replay, inside a `Txn` |
| P28 | Every call is answered exactly once, and by its deadline. | client | nothing yet; replay fails on a call that outlasts it by 10 s |

## Transactions

| | promise | source | checked by |
| --- | --- | --- | --- |
| P29 | A transaction happens wholly, at one timestamp, or not at all, even if its caller dies or is never answered. | README 7; transactions.md | `balanced`, `durable`, `origin`; replay |
| P30 | No read sees half of one: no scan, and no follower read at any timestamp, whatever has split or merged. | README 7; transactions.md | `balanced`, `exact-at`, `bank`, `held-scan`; replay |
| P31 | Transactions, single writes and current reads are strictly serializable. | README 7 | `across-keys`; replay |
| P32 | Its conditions and reads see the state just before it, spans included. It is refused only if a condition is false, and declined only if a floor would be passed or an add cannot be done. Then it names the leg, and changes nothing but what `Else` writes. | transactions.md; txn.proto | `conditions`, `floor`; replay |
| P33 | No other write to a key or span that it names has its timestamp, but for adds that return nothing. | txn.proto | replay only |
| P34 | With a request ID it applies once, from however many processes. Every repeat gets the first answer, even a decline, and says `Replayed`. The ID used for another transaction changes nothing. | transactions.md | `once`; replay |
| P35 | A conflict is never an error, and the oldest transaction gets through. | transactions.md; R33 | only `sufficient` |
| P36 | A dead caller costs a short wait. No hold or decision is left once the faults have ended. The loss of a range that is not the home holds up only its own keys. | transactions.md | `dead-callers`, `holds`; the last: nothing yet |

## The etcd API

| | promise | source | checked by |
| --- | --- | --- | --- |
| P37 | `Range`, `RangeStream`, `Put`, `DeleteRange` and `Txn` mean what they do in etcd, field by field and error by error, but for the differences that etcd.md lists. `etcdctl`, etcd's clients and its STM work unchanged. | etcd.md | a storm for values and revisions; replay for `version`, `create_revision`, `count`, `more`, `deleted`, `prev_kv` and compares; sorting, filters and `RangeStream` under faults: nothing yet |
| P38 | A `serializable` read is answered by the contacted node's own replica, if it has one. | etcd.md | `alone` |

## Clocks, disks and networks

| | promise | source | checked by |
| --- | --- | --- | --- |
| P39 | No answer depends on a clock. No caller and no single clock expires a request ID early, or moves a range's time far ahead. One wrong clock, however wrong, is ignored. | README; operations.md | `clocks`, `clocks-all`, `clocks-storm`; with transactions' IDs and other faults: replay |
| P40 | A range whose majority can be reached keeps serving, however long a fault lasts. One cut link stops nothing. | resilience.md | `progress`; faults `lasting-…`; `disk-needed`, `one-way`, `zone` |
| P41 | A full, hung or failing disk loses no write. Full disks take reads and deletes, and all is well again once there is room. | operations.md; resilience.md | `disk-…`, `fsync` |
| P42 | Damage to any file of one node gives no wrong answer, and the node comes back by itself. Bytes that change between two nodes are refused. | promises.md; R21 | fault `damage`; `corrupt`, `unmended`; replay |
| P43 | A replica that differs from the other two is found, stops serving and is rebuilt. A copy is no second opinion. | operations.md; R22 | `corrupt`, `disputed` |
| P44 | A whole cluster recovers from a power cut by itself. Two of three serve after one restarts while the third is dead. Rebooting machines in turn, each once `/readyz` passes, stops no range. | operations.md | `restart`, `reboot-in-turn`; fault `reboot-all` |
| P45 | Under overload a node keeps serving, within `node.memory`. One client can neither fill its memory, nor end it, nor shut the others out. | resilience.md; promises.md | `overload…`, `hostile`, `costly`, `intruder` |

## Operating a cluster

| | promise | source | checked by |
| --- | --- | --- | --- |
| P46 | Replicas go to different zones, then machines, and are rebuilt after `node.dead-after`. A slow node loses its leaders, and gets them back. | operations.md | `spread`, `rebuild`, `twitchy`, `limp…` |
| P47 | Nodes are added, removed, upgraded and restarted by SIGTERM without failing a request. A cluster grows from one node, and shrinks to three, and loses nothing. | operations.md | `grow`, `rolling`, `upgrade`, `elastic` |
| P48 | A node is said to be free to stop, is retired or is declared gone only if every range keeps a majority. After `seam node remove --force`, the ranges that waited for it serve again. | irreversible-steps.md | fault `impatient`; `elastic`, `unheard`, `undecided` |
| P49 | `seam range recover` loses nothing outside the spans that it shows, and nothing in them up to the time that it shows. Afterwards the cluster serves, and keeps every other promise. | operations.md; promises.md | replay only |
| P50 | A node never forms a cluster by itself, and `seam init` fails harmlessly on one that is in a cluster or can see one. | operations.md | faults `init-again`, `new-cluster-at-old-address` |
| P51 | Copied, swapped and foreign folders, and reused addresses, lose no write. Of two processes with one store's identity, one counts. Backups that are started together stay out of their cluster. A Go client sends nothing to another cluster. | irreversible-steps.md; client | faults `clone`, `swap-folders`, `foreign-folder`, `reuse-address`; backups: nothing yet |
| P52 | No step that cannot be undone is taken on a hint. Data that was set aside is deleted only once every range has three good replicas. | irreversible-steps.md | what was set aside: `kept`; the rest: nothing yet |
| P53 | What the nodes say of unavailable ranges agrees, within 8 s, with what a client can do. `/readyz` and `seam check` tell the truth, and `seam check` says when it could not see every replica. | promises.md; operations.md | `script` in every storm; `self-check`; `swamped` |
| P54 | Disk space returns once deleted data is older than `history.keep`. | operations.md | `space`; `scripts/archival.sh` |
| P55 | A node refuses, untouched, a folder of another format or cluster. A replica that cannot apply an entry halts, and leaves its node running. | operations.md | fault `foreign-folder`; the rest: nothing yet |
| P56 | Nobody without a certificate can stop a node, or read or change anything. A certificate allows only its role and its prefixes, in both branches of a transaction. A revoked one loses its connections within two seconds. Every admin action is logged. | operations.md | `access`, `replay-access`, `intruder`, `forger`; what the HTTP port tells a stranger: nothing yet |

## Promises that were added

| | promise | source | checked by |
| --- | --- | --- | --- |
| P57 | A command exits with 0 if it succeeded, and otherwise with one clear line and a code that says truly whether anything may have changed. Its JSON keeps its shape. | requirements; `seam --help` | the shapes that a storm reads; the rest: nothing yet |
| P58 | A read of other keys at the `header.revision` of a current etcd `Range` holds every write that was acknowledged before that `Range` began. etcd's STM and `make-mirror` rely on it. | P3; P37 | `replay-revision` |
| P59 | A node's Raft logs stay within `log.max-bytes`, and its staged snapshots within `snapshot.max-staged-bytes`, but for one large snapshot alone. | operations.md | nothing yet |
| P60 | Settings as small as 8 KiB, 8 entries and 1 s work. | requirements | every storm, at 16 KiB, 16 entries and 1 s; `wide`, at 8 KiB |
| P61 | A key is any bytes up to 4 KiB, and a value any up to 1.5 MiB. Seam's own keys never show. A request that is wrong in itself gets a clear error, and changes nothing. | requirements; README; client | replay, with `--odd-keys` and `--largest-value`; wrong requests: nothing yet |
| P62 | A node always starts with the same command line, on a current, old or empty folder. Addresses may change or pass to other nodes, so long as `--join` leads to some node. | requirements; operations.md | faults `wipe`, `restore`, `swap-folders`, `reuse-address` |
| P63 | If either of two lost disks can still be read, a node that is started on it loses nothing. `seam range recover` can be run again if it is interrupted. A disk that it left behind exits, untouched. | operations.md | nothing yet |
| P64 | Certificates are renewed, and their authority replaced, with no restart. A node can go back to the old program until the cluster's version rises, and that never falls. | operations.md | `upgrade`; certificates: nothing yet |
| P65 | Each split and merge is counted once. The metrics are there even when they are 0, and while the disk hangs. | requirements; operations.md | nothing yet |

## Exceptions to be removed

At 59bf68e the documents made these exceptions to the main promises. Each is a thing to fix, and not to reword. The gravest come first. This table is
kept as it was then, so it says nothing of the present: the README's [limits](../../docs/limits.md) and [known issues](../../README.md#known-issues) say what is left.

| | the exception | where | against |
| --- | --- | --- | --- |
| X1 | Two disks of one range that are restored at once, or one after another before the first is recorded, make a majority and lose writes. `/readyz` does not say when the second is safe. | README Limits; operations.md "Replace a node", "Two disks are lost"; architecture.md | P12, which has no "only one"; P2 |
| X2 | Copies that arrive one after another while their originals are paused or cut off oust them. The range goes back in time, though all three original disks survive. | irreversible-steps.md, "Which copy is the better one" | P2, P10, P12 |
| X3 | A copy of a disk from when the cluster had one or two nodes waits three seconds, then serves old data and acknowledges writes that are later set aside. **One** old disk is enough, and a timer decides. | README Limits; irreversible-steps.md | P2, P3, P12 |
| X4 | A clone made with its memory is taken for the original. | README Limits; irreversible-steps.md | P2, P3, P12 |
| X5 | `seam node remove --force`, the only way out when one node has rebooted and another is dead, loses acknowledged writes if the rebooted disk was an old copy. Nothing tells the operator which it was. | operations.md, "A rebooted node waits" | P2, P12 |
| X6 | Nodes that were only paused or cut off when they were named as lost give old answers as they wake, and two that turn up together serve their old data. | irreversible-steps.md, last point; operations.md | P3, P9, P10 |
| X7 | After `seam range recover`, a transaction may stay applied in some ranges only, writes that were never acknowledged may appear, and a request ID can apply again. Half a transaction is a wrong answer in ranges that the command does not show. | transactions.md, last lines; operations.md | P9, P29, P30, P34, P49 |
| X8 | A wrong replica serves for an hour on average. A disputed range goes on serving, from replicas that are known to differ. | README Limits; operations.md | P3, P4, P9 |
| X9 | A disputed range is not repaired when one of its nodes dies. | operations.md | P11, P13, P46 |
| X10 | `seam init` on a wiped node whose peers are stopped founds a second cluster, which answers as if empty. | README Limits; irreversible-steps.md | P12, P50 |
| X11 | A new Go client follows another cluster that has two of its addresses, or the only one to answer within a second; and it uses a process that nobody vouches for within a second. An etcd client follows whoever has the address. | irreversible-steps.md | P2, P3, P51 |
| X12 | A node that has heard nothing of a store since it was copied takes the copy for an heir, and can carry a forced removal from one side to the other. A damaged backup can have its silent original declared gone. A damaged store is released for deletion though the other two may be wrong alike. | irreversible-steps.md | P2, P51, P52 |
| X13 | One node reboots while another is down, behind or full: two of three are up with their disks intact, and the range stops until the third returns or an operator acts. After a forced removal it waits for *any* node that is away, also for a wiped store. | README Limits; resilience.md | P11, P40 |
| X14 | If two stores of a range are set aside before either is refilled, the range needs an operator. If all three are, no command brings it back, though the folders hold all but the damaged blocks. | operations.md | P2, P11 |
| X15 | After a short outage a backlog of transfers keeps small nodes overloaded for minutes, and status calls every range available. | README Limits | P11, P45, P53 |
| X16 | A current scan of ranges that split and merge can be refused with no fault at all. Transfers on a few busy accounts time out. | README Limits | P35; the requirements allow refusal under overload or with a majority lost |
| X17 | Holds, span deletes, replicas and pinned memtables are outside the plan for memory, and below 512 MiB the plan exceeds `node.memory`. | resilience.md | P45 |
| X18 | A monotonic clock that runs fast can shorten `request.keep`, so that an ID applies twice, on one node or with most clocks ahead. | operations.md, "Clocks" | P24, P39 |
| X19 | A range that has lost its majority holds up keys of *other* ranges, for as long as that lasts. | README Limits | P40 |
