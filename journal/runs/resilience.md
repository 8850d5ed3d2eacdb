# A cluster that looks after itself

> This was a page of the manual until 317f6aee. [Guarantees](../../docs/guarantees.md) and [the runbooks](../../docs/runbooks.md) say what holds now.

Each scenario on this page starts real node processes, runs the traffic of `seam bench ledger` against them, and does one thing to them.
It fails on a wrong answer, on a crash, if `seam check` is not clean at the end, and, unless the fault must refuse
requests (†), if one write or current read fails despite the client's retries.

    make chaos CHAOS='scenario grow'      # one; "scenario --help" lists them, and plain "scenario" plays them all

The disk scenarios need Linux and root, for loop mounts, `fsfreeze` and `strace`. `make test-system` plays four of the others.

**Read the times as upper bounds.** They are from one 32-core machine with one disk, shared with other work (load
average 15 to 120), with up to a dozen scenarios at once. The ledger ran at 2,000 requests a second on ranges of well under a megabyte,
so a move cost little more than its protocol. A span of figures covers the two or three runs that were made. "p99" is
that of writes, in the median second and in the worst. Most figures were measured before [the latest changes](earlier-figures.md#targets);
[the journal](measurements.md#resilience) names the commits.

## Placement

`rebuild`, `grow` and both `scattered` are from one run, on 6 cores of a shared machine. The others predate the last tuning of
[placement](../decisions/placement.md#teams-and-runs).

| scenario | what happens | result |
| --- | --- | --- |
| `spread` | 8 nodes on 4 machines in 2 zones; then one machine dies, with `node.dead-after=5s` | Every range is in both zones and on three machines, before and after. Rebuilt in 7 s. |
| `rebuild` | 1 of 5 nodes dies, with `node.dead-after=15s` | Its 118 replicas are rebuilt 17.0 s after the death, and not before the 15 s. It has its share again 15 s after it returns. |
| `twitchy` | with `node.dead-after=1s`, each of 5 nodes dies and returns in turn, during archival | Rebuilt 6-8 s after each death. |
| `grow` | 400 ranges; 3 nodes become 12 | Within a fifth of even after 27 s, with no more moves than needed. p99 4.9 ms; on 3 nodes it was 2.4. |
| | then they are left alone | In 30 s, 6 of 1,200 replicas and 1 leader moved. |
| | then `seam node remove` of 9 at once | 2.5 s. p99 22 ms. On a loaded machine it has taken 4-7 s, with a p99 of 170-240 ms. |
| `scattered` | 400 ranges spread over 9 nodes are emptied | They merge in 18 s. A merge by hand across stores takes 0.09 s at the median. |
| `scattered-one-down` | the same with a node down and not yet given up on | 15 s. By hand 0.10 s at the median, and 0.15 s at worst. |
| `heat` | one range gets ten times `range.split-load` | 8 splits, and then no split or merge. None merges when all traffic stops for four times `range.merge-after`; all do when it stays stopped. |

## Failing nodes

| scenario | what happens | result |
| --- | --- | --- |
| `rolling` | SIGTERM and restart of each of 3 nodes, twice, during archival | No request fails. A node transfers 100-140 leaderships and exits in about 1.5 s. |
| `sleepers` | 4,000 ranges, nearly all quiescent; a node is killed, and another frozen | Its 1,400 ranges have leaders within 0.9-2.6 s, in 1.01-1.13 elections each. The ledger's longest write takes 1.2-1.4 s. When the node returns, no follower gives up on a leader. On starved cores it [failed one run of six](../decisions/placement.md#leaders-that-are-due-elsewhere), with 1.26 elections each. |
| `one-way` | a node cannot send; another cannot receive | New leaders within 1.2 s; the longest write takes 1.2 s. |
| `zone` | one of 3 zones of 4 nodes is cut off for 3, 8 and 14 s | No request fails; the longest write takes 1.4 s. The other nodes call no range unavailable, meanwhile or as it heals. |
| `disk-hung` | a node's file system is frozen | New leaders in 1.7-2.7 s; the longest write takes 2.6 s, and no more with `--rate 30000`. |
| `clocks` | one or two of 3 clocks jump by an hour, either way, and back | No wrong answer, and no request fails; 100.00% of the follower reads are answered. The cluster's clock [stays where it was](../decisions/clocks.md). |
| `clocks-all` | all 3 jump at once, so that the cluster's clock follows | The same. |
| `clocks-storm` | nodes are killed and paused for two minutes, while one clock is wrong by three years, also at start-up, and request IDs expire | No wrong answer in 62,684 operations, and no write committed ahead of the true time. |
| `overload` † | 3 nodes on one core are offered three times their peak, with a timeout of 1 s | Three runs of three passed: 139-154% of the peak was served, and 94-107% of its writes; the limit is 70%. A node takes 325 of its 512 MiB. No run of any of these six had a failover; [the journal](../decisions/overload.md#where-it-stands) has each one. |
| `overload-starved` † | the same, with 12 busy loops on that core | Three of three: 102-123% of the peak, and 87-122% of its writes. |
| `overload-etcd` † | the same through the etcd API, with 12 busy loops | Five of five: 80-100% of the peak, and 75-95% of its writes; 298 MiB at most. |
| `overload-etcd-crowd` † | 8,192 patient callers of the etcd API, on one core | Six of six: 79-111% of the peak, as a mean of three crowds. It now judges each crowd too, and passed its one run since, at 91-100%. An earlier form with one crowd failed one run of three, and then one of 21, as [the machine's own speed varies](../decisions/overload.md#the-crowd-the-drill-was-wrong) by 40%. |
| `overload-large` † | 2,048 callers put and get values of 1 MiB, and 128 scan them | Three of three: a node takes 321-363 of its 512 MiB. |
| `overload-large-etcd` † | much the same, through the etcd API | Three of three: a node takes 311-322 MiB. Most of the puts are refused. |

All six were run once more, and passed. In the order above they served 151, 89, 82 and 100% of the peak (of its writes 111, 98, 76 and 100%),
and no node took more than 366 MiB. `overload-etcd-crowd` requires 70% of the peak from its first crowd, so a machine whose speed changes can fail it.

## Failing disks

| scenario | what happens | result |
| --- | --- | --- |
| `disk-one-full` | more is written than one node's disk holds; then a fourth node joins | No request fails, and the full node gives up its leaders and stays up. It failed one run of two until [a fix](../bugs/earlier.md), and has passed every run since. |
| `disk-all-full` † | all three disks are nearly full; later, full to the last byte | No put is acknowledged. Nearly full, deletes and reads work. Writes resume 0.4-1.7 s after space returns. |
| `disk-full-start` | a node starts on a disk with no free block | It answers its probes, takes under 5% of a core, and exits at once on SIGTERM. Its store opens 0.3 s after space returns. |
| `fsync` † | every fsync fails on a node that the majority needs | No write is acknowledged. The store reopens from its disk 4.5 s after fsync works again. |
| `corrupt` | a bit is flipped in the logs; in the tables | Each is found at start-up, and the store is rebuilt in about 2 s. |
| | snapshots, and then a log entry, are garbled on their way | Their frames are refused until they arrive whole. |
| | one follower stores one wrong value | With `range.check-every=5s` it is found in 1-8 s, and rebuilt 2 s later. |

## Slow machines

A node that is much slower than its peers [is avoided](../../docs/runbooks.md#requests-are-slow). These figures are from nine servers on separate machines, at 30,000 requests a second, with one run
of each fault. They are the median second's p99, from 5 s after the fault began.

| fault | write | current read | follower read |
| --- | --- | --- | --- |
| none | 6.6 to 7.9 ms | 4.8 to 5.6 | 4.5 to 5.1 |
| one machine sends 25 ms late | 7.3 | 5.6 | 5.1 |
| a whole zone does | 8.4 | 5.5 | 5.0 |
| one disk is capped at 200 operations a second | 7.5 | 5.2 | 4.6 |
| one machine shares its cores with 40 busy loops | 6.8 | 4.8 | 4.1 |
| one process is stopped for 40 ms in every 100 | 6.8 | 4.8 | 4.5 |

Each fault showed in full for 3 or 4 s, and the node had its share again 13 to 25 s after it was mended. Single later seconds were worse, up to 45 ms; with no fault the worst had 22.
[`scripts/limp.sh`](../../scripts/limp.sh) deals some of these faults and sums up the seconds. The scenarios `limp`, `limp-starved` and `limp-disk` play them on one machine, and
[the journal](../decisions/slow-machines.md) has the rest.

A new load of 30,000 requests a second on 300,000 accounts, with default settings, begins on three of those servers. They have under half of it after 9 to 11 s.
Write p99 is a few ms higher meanwhile ([three runs](../decisions/new-load.md)).

## Faults that last

A range whose majority can be reached keeps serving, however long the fault lasts. The [simulator](../../docs/testing.md) and the
[outside checker](../../docs/promises.md) demand that while the fault is still there.

| fault | what happens |
| --- | --- |
| A link is cut, one way or both, or is much slower than the way around it | Within about a second a third node relays. Writes, reads, splits, merges and etcd requests through either end go on. `seam_peers_relayed` shows it. |
| A node is behind a firewall, its certificate is refused, or its disk hangs | It is `unusable`: its leaders fail over, it is given no replicas, and after `node.dead-after` its own are rebuilt elsewhere. |
| One disk is full | Its replicas fall behind, and move if there is a place. |
| A range cannot do without a full disk | It refuses writes that add data. Reads, deletes and repair go on, since that disk takes from its reserve what was already in the log. In one run of the scenario `disk-needed`, 50 ranges took a delete and a read in 13 ms, and puts 1.9 s after a fourth node began to join. |

The rule for [returning disks](../../docs/architecture.md#a-node-that-returns) forces these exceptions. A node has *rebooted* if it cannot prove its
disk current, as after a power cut or a restore. `seam status` names the node that a range waits for.

- **One voter reboots while another is away** (down, cut off from all, or unusable). The two that remain cannot tell this from a restored disk that
  has forgotten a write, so the range waits until the third returns. If its disk is lost, the cluster needs a [salvage](../../docs/salvage.md). The same holds if a voter goes away in the moment between another's reboot and the record of it.
- **One voter reboots while another is behind.** The record needs that one too, so the range waits until it has caught up. If its disk has no room for that, the range waits for room.
- **After a voter is declared gone,** the range asks every other node whether it knows of a newer descriptor, and so waits for any that is neither reachable nor gone.

And there are limits to the rest.

- A relay is one node. If no single node can reach both ends, each takes the other for silent.
- A disk with less than an eighth of its reserve free (128 MiB at most) takes no more data, and one with too little room takes no snapshot. A voter that needs one is moved to a store with room, if there is one. A range that needs that disk to commit waits for room.
- Clients are not relayed, except the one inside each node. A Go client must be able to reach a range's leader.
- The etcd API's tunnel uses TLS from end to end, so it does not help where just two nodes refuse each other's certificates.

## Old and empty disks

A disk that is restored or wiped here forgets at least 2,000 of the ledger's writes, and at the end the ledger finds every one.
These are single runs, two scenarios at once on three cores. Without `-ledger` in their names, [the scenarios](../../docs/promises.md) tell the same
stories under the checker's load.

| scenario | what happens | result |
| --- | --- | --- |
| `returns` | of 3 nodes, one comes back wiped, one with an old copy of its disk, and one with an old copy after a reboot | No request fails. Whole after 2.3, 1.3 and 1.8 s. The two restored nodes then serve by themselves. |
| `forgetful-ledger` † | C is cut off, A is copied, A and B take writes and are killed; A returns from the copy, with C | For 15 s they answer no write or current read. Writes resume 1.1 s after B starts. With R19's wait taken out, the ledger gets 5,913 wrong answers. |
| `forgetful-reboot-ledger` † | the same without the sync counter | The same; 1.4 s. |
| `forgetful-wiped-ledger` † | the same with A empty | The same; 1.0 s. |
| `restart-ledger` † | with one node dead, another is killed and restarted; then all three reboot | Writes resume 0.9 s and 1.3 s after the starts. No request failed. |
| `undecided` † | with A dead, B reboots; `seam node remove --force` A; then A returns | Refused for 10 s, and `seam status` says that B waits for A. The command is refused, and writes resume once A is back. |

The [simulator](../../docs/testing.md) has the same kinds of fault: changes of members, restored disks, clock jumps and disk errors.

## Background work

Snapshots yield to requests once `seam_pressure_seconds` passes 5 ms, and garbage collection from 1.5 ms. While a node was refilled with 815 MB under
35,000 ops/s on two cores, that brought the write p99 from 68-111 ms down to 43-70, and the refill took a fifth longer.
[The journal](../decisions/overload.md#background-work) has every run, and those of garbage collection.

## Memory

[One plan](../../internal/base/memory/plan.go) divides `node.memory`, and a test checks that the parts come to no more than 1.25 times that when all are full at once.
That is the limit: **a node stays within 1.25 times `node.memory`, plus [what is outside the plan](#what-falls-short)**, if `node.memory` is 512 MiB or more.

| part | share | with the default 4 GiB |
| --- | --- | --- |
| the engine's caches, and its room for compactions | 3/8 | 1,536 MiB |
| write buffers | 1/8, up to 512 MiB | 512 MiB |
| clients' messages, calls and unsent responses | 1/16, and twice that at most | 256 MiB |
| requests in the store | 1/32, and two and a half times that at most | 128 MiB |
| transactions' locks and batches, in all ranges | 1/16, and what is under way | 256 MiB |
| answers that wait to be confirmed | 1/32 | 128 MiB |
| log entries that wait to be applied | 1/16 | 256 MiB |
| connections, at 64 KiB each | 1/8 | 8,192 connections |

Each connection is charged for bytes as they arrive, and for a request's decoded size before it is decoded. An announced size costs nothing. Once the clients' share is used up, a connection that
holds more than 1 MiB is refused more, and one that has made no progress for two seconds is dropped. At twice the share, the largest connection of the client that holds most is dropped at once. A client here is the
certificate that holds most, at the address where it holds most. When the connections are used up, a new one takes the place of an idle one, or of one whose client has more. A node's or an admin's always gets in. A node that turns away a Go client, unless its certificate is limited, hands over its leaders for 30 s.

The scenario `hostile` attacks a node of 512 MiB in eight ways, with up to 500 connections. The node took 291 MiB at most, and served another client's large values and `seam status` throughout.
The scenario `costly` sends sound requests that are small to send and large to hold: questions, conditions, locks, commits, listings and slow scans. The node must stay within the limit.
A request in the store is charged for its decoded size. Only 32 of the scans that wait for a turn keep their views of the data.
For five seconds after a value of 128 KiB or more has been read, only one goroutine for each 64 MiB of `node.memory`, and at least eight, may read at once. They wait for a collection when the heap is over its limit.
`seam_client_held_bytes` and `seam_client_connections_dropped_total` show the same in production.

### Shares go by certificate

A caller is a certificate, over all of its connections, streams and machines, and through both APIs. Without certificates everyone is one caller.
So give each application a certificate of its own. A caller that is over its share gets an error for overload, which it may retry.
A *limited* caller is one that only reads, or has a prefix. Only those take turns at the processor, since any other could stop all writers anyway, by holding their keys.

| what | a caller's share |
| --- | --- |
| requests in the store | Once their share is used up, each caller still has an equal part of half as much again. |
| scans | Certificates take turns, and so do the streams of each. A full queue drops a scan of the certificate that has most. |
| decoding | A caller's gRPC messages of over 1 KiB are decoded on at most half of the cores at once. |
| the processor | A limited caller's connections and streams work on what it has sent in turns, as many at once as there are cores. At the HTTP port it has four requests under way. |
| a worker's rounds | A round takes 512 of a limited caller's writes and waiting reads, at most once a millisecond. The rest wait, and hold up nobody else. |
| status, inspections, history and long lists of routes | Four of each are built at once, and the caller's others wait. |
| pages that the etcd API reads ahead | They are charged to the connection before they are asked for. Without room, a scan reads one range at a time. |
| etcd calls that are passed to another node | Each certificate has its own windows, as a Go client has. A limited one's calls count as its own at the other node too. |
| transactions | Each certificate has its own queue at the coordinator, which takes from them in turn. |
| gRPC calls that would be late | Only a caller's own timeouts are evidence against its calls. |

Locks are not counted by caller. A range takes 1/64 of `node.memory` in them, or 8 MiB. Once that or the node's share is used up, new transactions wait.

Fences are not counted by caller either. Together they take no more than half of a range's time from its writers, whatever they ask for, though they can run three seconds ahead of that. What limited callers' fences last beyond 250 ms takes under a fifth of it, over any few minutes.

## What falls short

- **Some neighbors are apart.** After 400 ranges had spread from 3 stores to 9, one pair of neighbors in four or three differed in
  some store, and merging them all took 1.2 to 1.5 moves a merge. It was one in eight before balancing was made to move less. What moves then is the smaller range, which was empty.
- **A dead node's leaders go to the few stores of its copysets,** which lead up to half as much again until it is back or rebuilt.
- **Failover takes about 0.8 s** for a node that is frozen or cut off, and less if its process has died. A hung disk takes 1.5 s to be
  noticed. While nodes are short of CPU, and for some seconds after, it can take up to 3 s more.
- **A wrong replica serves until a consistency check finds it,** which by default is an hour on average.
- **Deletes do not reach a disk that has fallen behind for lack of room:**
  it needs room, or another node for its replicas.
- **Background work still shows.** Paced, that refill tripled the p99. Compactions only give up their core, and on a busy node deleted data leaves the disk later.
- **Timestamps never fall.** If all the machines' clocks go an hour ahead and come back, the cluster's [stays ahead](../../docs/runbooks.md#a-clock-is-wrong) for eight hours.
- **The etcd API keeps less of its peak** under overload than the Go client does: as little as 75% of the writes. If the nodes pause for most of a second
  during such a flood, etcd's client takes some seconds to recover. Its callers should give deadlines and bound their calls in flight; the Go client does so by itself.
- **Some memory is outside the plan:** up to 1,024 connections to each port that have shown no certificate, the write buffers that [long scans](../bugs/bug-memory-outside-the-plan.md), a snapshot or [a wedged engine](../../README.md#known-issues) keep,
  the blocks that running scans hold, which are [bounded by number](../decisions/scan-buffers.md), and the replicas themselves. Below 512 MiB the shares add up to more than `node.memory`.
- **Some queues are not divided by certificate:** the calls that wait in one range, and the reads that wait for a majority.
  What a node's etcd API sends to another for an unlimited caller counts there as the node's. Each leader judges locks by its own node's total, so a node that follows many others can have more.
- **Turns are counted in calls and bytes, and the disk is not divided.** A client that asks for little waits for a turn or two of each limited caller, which [at their dearest](../bugs/bug-processor-shares.md) take half a second.
  It waits behind all that unlimited callers have had admitted, and for the engine to take what anyone writes. A [flood of large writes](../bugs/bug-flood-of-large-writes.md) can keep one follower behind. Beside slow scans, where nodes have under a core each, it can make ranges unavailable.
- The small set of peers that each node has in a large cluster is shown only in
  [a model](../decisions/placement.md).
