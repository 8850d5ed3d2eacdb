# Steps that cannot be undone

> This was a page of the manual until 317f6aee. [Membership](../../docs/membership.md) is its summary there.

Most of what Seam does can be done again if it was wrong: a leader is elected anew, a replica is moved back. A few steps
cannot. This page lists them, with the proof that each one needs.

An address, a flag, a rumor or a silence is a **hint**. A hint may prompt a question, or start something harmless such as
adding a replica. It never stands in for a proof below.

A **store** is the data on one node's disk, and has a random ID. An **incarnation** is a period in
which a store's disk is known to have forgotten nothing. A **descriptor** says which keys a range holds, and on which stores.

| step | the proof that it needs | where it is checked |
|---|---|---|
| [Clearing a replica](#clearing-a-replica) | A newer committed descriptor, of this cluster and this history, that leaves the replica out | `replica.Dismissal`, `directory.Table.Confine` |
| [Loading a store](#loading-a-store) | The store names the same cluster and history as its folder | `store/affiliation.go` |
| [Counting a store as gone](#counting-a-store-as-gone) | An operator's word; or that of the node which set it aside, once every range confirms that it does without it | `membership/roster.go`, `membership/disown.go` |
| [Setting a store aside](#setting-a-store-aside) | A failed checksum, a hole, a lost tail, or a place that cannot be read on a disk that works; and a peer to refill from | `quarantine.Verdict` |
| [Replacing a diverged replica](#replacing-a-diverged-replica) | Two equal digests from replicas with no common source, and then a durable copy of its data | `controller/consistency.go`, `replica/consistency/checker.go` |
| [Deleting what was kept](#deleting-what-was-kept) | A peer's word that the store was a member until it was damaged, and the ranges' word that all its keys have a full set of live, up-to-date replicas on stores that are not known to be damaged | `quarantine.Folder.Delete`, `inquiry.Tiling` |
| [Shutting a process out](#shutting-a-process-out) | A later process of the same store names it as its predecessor, and a known or vetted peer has admitted that | `membership/tenure.go`, `membership/original.go` |
| [Admitting a new process](#admitting-a-new-process) | An incarnation that is known already, or a vetting of all that it says has ended | `membership/vet.go` |
| [Joining a cluster](#joining-a-cluster) | The node's own `--join` leads there | `membership/lobby.go` |
| [Founding a cluster](#founding-a-cluster) | An operator's `seam init`, and a promise from its `--join` nodes and every other within reach | `membership/found.go`, `membership/promise.go` |
| [Going on as the only voter](#going-on-as-the-only-voter) | The sync counter; or a folder that is no copy, and an answer from every `--join` address and every known store | `membership/alone.go`, `raftgroup/survey.go` |
| [Saying that a node may be stopped](#saying-that-a-node-may-go) | Confirmed descriptors that cover every key, each with a working majority elsewhere | `inquiry.MayStop` |
| [Retiring a node](#saying-that-a-node-may-go) | Confirmed descriptors that cover every key and leave it out, after it has stopped taking replicas | `inquiry.MayRetire`, `store/receive.go` |
| [Forcing a removal](#forcing-a-removal) | For every key, answers from a safe quorum of the newest descriptor, without that store | `inquiry.MayDeclareGone` |
| [Ending a cluster](../../docs/salvage.md#the-old-cluster) | An operator's `seam salvage`, or the word of an ended store that is no copy | `store/end.go` |

## Clearing a replica

A replica's data is cleared when a committed descriptor covers its first key, has a higher generation, and does not list
it; or when a snapshot with such a descriptor takes its place (R7 and R15 in [architecture.md](../../docs/architecture.md)).

That proof says nothing of the keys beyond the descriptor, which the replica still holds if it has missed a split. They go only if a newer descriptor covers them, and
either does not count this store among its voters or has another voter that says it holds them. That voter is asked once the clearing is due, and its word counts for ten seconds. It answers only if its replicas of those keys have a higher generation and are not halted or diverged, and its store is not stalled. If its store is damaged, the keys are also compared, which shows that they can be read.
Until then the replica stays as it is, so a salvage finds the last copy of every key in some replica.

Generations can be compared only among descriptors that descend from the same first range. So every descriptor carries its
cluster's ID, and a node's directory, where such proofs are looked up, takes no descriptor of another cluster. It is
emptied whenever the node opens a store.

One cluster can still have two **histories**. A copy of the founder's disk, made while it was the only node, knows of
nobody to ask, and [may be let serve by itself](#going-on-as-the-only-voter). So a founder that has let nobody in begins a new history with each incarnation, and
a node that joins takes the history that it finds. Nodes of different histories exchange nothing but greetings. When the
copy meets a node of its cluster that it never let in, it knows itself to be old: it sets its store aside, and joins the
others as a new one.

## Loading a store

A store holds its cluster's ID, its history and any [lineage](#folders-that-an-earlier-version-recovered), and so does the file `CLUSTER` beside it. They are compared before any
replica is loaded.

| what is found | what the node does |
|---|---|
| The folder is from another cluster than most `--join` nodes, or than `--cluster` | It refuses to start. |
| The store is from another cluster than its folder | It refuses to start. |
| The store is from another history than its folder, or has been through a recovery that the folder has not, or `CLUSTER` is missing, damaged, or from before a founding that `PEERS` shows to be over | It sets the store aside unread, and joins as a new one. |
| `CLUSTER` says that a founding is under way, but another store began it, or this store has made the first range and is no longer alone with it | It takes the founding to be over, and makes no range. |

## Counting a store as gone

No survey asks a store that is gone, and its ranges drop it, so a store that might still speak must never count as one. There are two
proofs: an operator's `seam node remove`, and the word of the node that set the store aside or discarded it. For a damaged store, that node gives it only once every range has confirmed that it no longer names the store,
and that it is not disputed, and together with the stores that they do name. Until then a damaged store counts as a wiped one.

The folder may be a damaged copy, which says nothing about the original. So the node speaks only of the store that its folder last ran, at the address where it ran it. Its peers must know the store in
that incarnation and of no later start, and no other process may answer for it. Another store must answer at its address, or every host of that name must refuse the connection. A call that fails in any other way shows nothing, and is made again. Until the matter is settled the folder keeps the store's last record of itself, in the file `DAMAGED`, so the node may restart or move meanwhile.

A lone founder records the first store that it lets in before it gives it the key. If the power fails just then, that store is discarded as unused, and the founder would wait for it. So the folder lists such stores in `DAMAGED` too.
The folder may be an old copy of one that did join. So its node declares such a store gone only if it was let in at this very address, no peer has heard of it since, and the ranges do without it.
Either they confirm that, or their only voter says that it holds every key, waits for that store, and has no doubt of its own disk.

The mark is final, unless its removal is [called off](../bugs/bug-called-off-removal-came-back.md) at nodes that have not heard of it. A forced removal records it on three other nodes as well, if there are so many. A node writes it to disk before it relies on it, passes it to every other, and closes all connections
to that store. A gone store that still runs is told at its next greeting, and stops serving. Its node then joins as a new
store, unless the node was removed in good order. No store takes that word from a peer that it knows to be gone.

A wiped node is simply a new store. That it has the old one's address is a hint: the old store is shown as dead at once, so
the remaining majority rebuilds its replicas without waiting for `node.dead-after`. But the old disk may yet return, at any
address, and whoever needs its answer waits for it, or for an operator.

## Setting a store aside

No file is deleted, but the store's votes are lost for good. So the cause must lie with this one disk, or else every replica might
take the step at once.

| what is found | what the node does |
|---|---|
| A checksum fails, a file is missing or short, or the log and the engine do not match each other (R21) | It sets the store aside. |
| One place fails four more reads, while a new file can be written, synced and read | It sets the store aside. |
| The disk is full, a write fails, or nothing can be read | It opens the same store again, until that works. |
| The checksums hold but the contents make no sense, or the format is another version's | It moves nothing. |
| The store is damaged, and the node knows of no other | It exits, and moves nothing. |

## Replacing a diverged replica

A snapshot passes on whatever is wrong with its sender. Each replica therefore lists the stores that its data came from since
all the voters last agreed, and two equal digests count as two opinions only if their lists share no store (R22). A log passes on a damaged entry in the same way,
so writes carry their proposer's checksum, and two replicas that have both applied writes which fail it count as one opinion.

The leader removes or overwrites the diverged replica only after that has made a durable copy of its data. If its store is silent,
the replica goes only after a new one on another store has caught up.

Any voter may be the last that could show the leader to be wrong. So the voters are compared before one of them is dropped, and as soon as one has been refilled.
One that gives no digest within 10 s of the leader's counts as away, since it may be the very one that must be replaced.
A voter that is refilled while no other could be compared first holds the snapshot against its own data, and refuses one that contradicts it.
A voter that was dropped uncompared, or that missed a split, first holds the keys that it is to lose against the range that has them now. If they differ, it clears them only once that range's log has its objection and it has kept a copy in `store/diverged`.
If no voter of that range answers, it stays.

In a dispute, a replica is overwritten only by one with the same digest, and is not replaced. Copies that agree with each other never end the dispute.
`seam range keep` rules out the other replicas, so it is refused unless the one to keep is well and has the whole log.

## Deleting what was kept

Any folder named `store.aside`, with or without a number after it, counts as kept. Give another name to what you move there yourself.

A store that was set aside cannot say reliably what it held, so it counts as holding every key. The node asks each range
for its descriptor, which the leader confirms with a majority. Every key must be in a range with all its three or five voters live and up to date, of
which none has diverged or is in dispute. The directory only says whom to ask. A full disk makes the node ask sooner, and never stands in for the answer.

That answer covers only a store that was a member of these ranges until it was damaged. Any other may hold writes that an
older copy replaced, or that belong to another cluster. So a node deletes only a folder that has a file `RELEASE` with its cluster's ID. It writes that
once its ranges have replaced the store, no operator has removed it and no later process has run it, which is the proof for [counting it as gone](#counting-a-store-as-gone). Every other folder is the operator's to delete.

So is a store that has ever been in a dispute, with the copies of replicas in it, since it may have had the only right replica. It marks itself with a file `HOLD`, within three seconds.

## Shutting a process out

A copied folder gives two processes one store's identity. Each process that starts takes the store's **tenure**: a number
above the last, with a list of the starts and incarnations that it follows. Peers admit only the holder, and only once it names the
incarnation that they knew. They write the end of
an incarnation to disk as they admit the next. A process whose batches are relayed is heard only once the news of its tenure has come, and that end is on disk.

A process that hears of a higher tenure looks for itself in that list. If it is there, it has been **ousted**: it logs that,
and serves nobody until it [may set its store aside, or take over again](giving-up-a-store.md). If not, the tenure is from a past that its disk has forgotten, and it takes
the next. No clock is involved, and only a second process can name the first, so reboots, restores and crashes shut out nobody.

The later process may have the older data, so two rules keep a copy from ousting an original that is well.

- A folder that starts in a new incarnation asks its peers where its store is now, and refuses to start if the store answers there, or at the address that the
  folder remembers. Until it has been connected to a peer, it asks again at every greeting, and exits if it finds the original then.
- A peer does not admit a new incarnation while it still hears the store at another address. So a node that crashes, reboots and moves waits for the failure detector.

A copy always runs in a new incarnation, since the sync counter that proves a disk current stays with the machine, is locked
by the process that uses it, and is void if its file is copied.

## Admitting a new process

Backups of a cluster's folders can be started together, and go on as a cluster of their own. That is a **fork**. It has the original's ID, stores and ranges, so a
single node of it could oust the originals, have them declared gone, or clear their replicas.

A peer in an incarnation that is known already is no part of a fork, unless it has since lost `PEERS`, which its tenure shows. Any other is **vetted** before it is admitted, and before anything that it says is believed. The node asks it
which stores it counts as gone and which incarnations as ended, and holds that against what it knows itself.

The evidence is each store's count of syncs of its log. That only grows, and is gossiped about once a second, or less often in a large cluster. A tenure notes the count that
its disk held when its incarnation began. If the store was heard to get further than that, in that incarnation or in a later one that the tenure does not name, the tenure began on an **old copy**.
If not, and it follows the known tenure of a store that is not gone, its holder is the store's **heir**: a plain reboot makes one. A tenure names every incarnation of its store that a peer may have heard of.
The store keeps that line too, and the tenure is mended from it if `PEERS` is lost or is an earlier version.

A new store has nothing to vet by. So before it vets anybody, or answers a vetting, it learns all that the first peer it meets knows, and is on that peer's side from then on.

| what the peer brings | what the node does |
|---|---|
| Proof that this very store's disk is old, before the process has admitted anybody. | It takes that peer's side, since all that it would judge by is out of date. It is then nobody's heir. |
| An old copy has taken a store's place. | It calls the store at its last known address, and keeps the peer out if the original answers. |
| An old copy has taken this very store's place. | It believes only an heir, unless it knows no peer's tenure at all. |
| A store was set aside by its own node. | It believes an heir. Otherwise it calls the store, and keeps the peer out if that answers. |
| Three old copies; or a store that is newly gone, with an old copy or from a known store that is no heir. Those may have committed by themselves. | It believes only an heir, whether or not the originals answer. |
| An operator declared some store gone to an old copy, to an incarnation that has ended, or to a store that is gone itself, as in a forced removal among copies. Each mark names the process that took it. | It believes only an heir. In the first and last cases, that holds even if the store is gone here too. |
| Old copies, but only such as its side has taken in as restored disks: each says that all its ranges have recorded it, and no quorum that is new to the node has needed the word of any unrecorded disk. | It calls their originals, and otherwise does not hold them against the peer. |
| Nothing of the kind. | It admits the peer. |

A client follows the cluster's judgment. It uses a process only if a node has named that incarnation to it, or if another node vouches for it. It asks up to three, and connects to them if it must.
If none of them can say within a second, it uses the process.

Proof that a disk is old may come after its ranges have gone on. So when a quorum rests on a disk that is not known to be old, and would not stand without it, the store's record notes that **trust**, with the count at which the disk ended.
The range commits only once another store has saved that note, so it outlasts the leader.
A node is **outdated** if the counts that it has heard refute the trust in two stores, or in one that was counted beside a voter that was gone or known to be old. It then answers no client, and can only be [salvaged](../../docs/salvage.md).
Trusts and counts only grow, and spread by gossip, so it does not matter in what order they come. A node keeps the counts that a peer brings even if it keeps that peer out. Disks that were restored one at a time were never needed.

Otherwise two clusters that keep each other out both go on, and log a warning, until an operator stops one. A new store takes nothing from its folder's last one but addresses.

## Joining a cluster

A node with an empty folder joins in one of these ways, and stays for good.

- It asks the nodes in its `--join` list, and takes the cluster that most of them are in. If two clusters tie, it waits.
- A cluster comes looking at its address, and that cluster's node has the very same `--join` list. This is how seeds
  return when all of them were wiped. No `--join` at all counts as a list of the node's own address.
- It takes part in a `seam init`, because it names the founder in `--join` or is named by it, directly or through other empty nodes.

A store that has joined nothing holds nothing. If it opens in a new incarnation it is deleted and made anew, so that nodes from one machine
image do not share an ID.

With `--cluster ID`, it joins that cluster by any route, and no other. It shows these terms when it greets or is greeted, and a cluster that they rule out
neither gives it the key nor counts it as a member.

## Founding a cluster

`seam init` asks every node that it can reach through the `--join` lists, and each must promise to take part in no other
founding. A node keeps its promise in the file `PROMISE`, and no time ends it. When another founder asks, the node asks the first one. It joins that one's cluster if there is one, and is free if the attempt was given up.
While the first does not answer, only `--force` frees it. A founder that has tried to record its cluster and failed gives up only by restarting.
The founder lists itself in `PEERS` before it makes the first range. So wherever the power is cut, and however often, either it finishes the founding as it starts, or it is in no cluster and `seam init` is run again.
A founding that is finished after a reboot may be on an old copy of the disk, so its range waits for the `--join` nodes, as after any reboot of a sole voter.
The nodes promise one by one, and each has ten seconds, so `seam init` on many slow disks may need a longer `--timeout`.

`seam init` is refused if any of them is in a cluster. It is also refused, short of `--force`, if a seed does not answer, since a closed port may be a stopped member's. And it is refused
if a cluster has come looking for one of the nodes since that started, and knows all of that node's `--join` addresses as its own.
A node promises nothing until it has been up for a second and has answered twenty calls to its own port, so a pause or a busy host lengthens the wait. That gives such a cluster the time to find it, but proves nothing:
a member that is stopped or cut off does not call. If a `--join` list ever leads from one cluster to another, [both say so](../../docs/runbooks.md#two-clusters-meet), and neither takes anything from the other.

## Going on as the only voter

A range has one voter in a cluster of one node. That voter can bring in other stores without help, so an old copy of its disk may not know of them.
When it cannot prove its disk current, it asks every store that it knows (R19). It also needs two things that are not rolled back with a folder.

- Every `--join` address, other than its own, has led to a member of its cluster.
- Its folder is no copy. `PEERS` holds its own inode and time of birth, which no program that copies files can keep. A sync counter that is ahead of the disk shows a copy too.
  The node remembers this until all its ranges have recorded its restart. A copy that knows no other store lets nobody join it.

Otherwise it waits, and its log and `seam status` say why. The wait ends when it meets the range's later members. If there are none, a copy can only be salvaged.

## Saying that a node may go

A node's directory is kept in memory, and may be old or have gaps. So it only says whom to ask. A descriptor is **confirmed** when its
range's leader returns it from a current read, which a majority confirms. `seam node drain` and `seam node remove` go on only
once confirmed descriptors cover every key.

That no range names a store must stay true. A store that knows it is leaving makes no replica for a learner, and only a learner that
has caught up is given a vote. The ranges are asked after the store has said that it knows, so a change that was under way is either
in their answers or can never give it a vote. The store is then marked **retired**, for good, and nothing waits for it any more.

A store that does not answer cannot say so. The ranges are then asked only after every store that answers has heard that it is leaving, and none that is live fails to answer.
That is less than a proof: a store that neither the command nor its endpoint can hear may come to lead a range, and give the vote before the news reaches it. The range then replaces that voter, as after the loss of a disk.

A command hears only the cluster that answered it first. An endpoint in any other counts as silent.

Two operators may act at once. Each tells the nodes what it is doing before it asks them what else is going on, so at least one of
them sees the other.

## Forcing a removal

`seam node remove --force` asks every other store for the descriptors of
its replicas. For every key, most voters of the newest descriptor must bear it out, in both halves of a joint configuration: they
have answered, hold its replica or an older one, and are not gone or about to be declared so. A later descriptor cannot have been committed without one of them.
A store is not declared gone while a learner's promotion could leave it and another lost store in a majority.
Where the store votes, the others must also be a safe quorum (R19). So of three voters, neither of the other two may have a restart that is not yet recorded.
A replica whose log is two changes of members ahead of its descriptor, as it may be just after a restart, bears out nothing. Each store
that is asked remembers for a minute whom it was asked about, and tells the next operator. It forgets if it restarts, so a command that has to wait for gossip asks again before each try.
A command may itself be suspended between its last question and its mark. So the first node to record the mark refuses it unless it was asked within half a minute, has not restarted since, and knows of no
store that is gone or about to be which the command did not count. The command then asks again.

The nodes that have a mark may all fall silent. So before any mark, the command has the nodes that answered record a **write-off** on disk, under the same conditions, and goes on only if those that did are then most voters of every range.
Gossip takes it to the rest. Any later command hears of it from one of them, and counts that store as gone. No time ends a write-off. If its command was interrupted, it stands until the removal is repeated, or an operator calls it off.
Meanwhile no range takes a second voter that is written off.

## Folders that an earlier version recovered

Earlier versions could rebuild a range in place. Each such recovery added an ID to the **lineage** of the stores that took part. A lineage no longer changes, and nodes of different lineages exchange nothing but greetings.

A store that meets a later lineage was left out. Unless that peer fails its [vetting](#admitting-a-new-process), the node writes a file `FENCED` and exits, and does not start while the file is there. It moves and deletes nothing (`membership/leftout.go`).
A cluster with a lineage never deletes what it has kept, since that may have writes which a recovery gave up.

## What cannot be decided

[The journal](undecidable-disks.md) has the two histories that look alike for several of these.

- **A clone made with its memory**, such as a snapshot of a running virtual machine, has the original's incarnation. If both
  go on running the same process, peers cannot tell them apart. If either restarts, the tenure ousts one of them, but only
  once the news has reached it.
- **A disk image from when its node was a range's only voter**, put back across a reboot, if the node's `--join` list names none of the nodes that came later. Its files are the very same, so it
  looks like a lone node after a power cut, which must serve unaided. It gives the later nodes three seconds to find it. If none does it serves old data, and what it acknowledges is lost.
  So once a cluster has grown, name its other nodes in the first one's `--join`.
- **A new node with an old cluster's `--join` list, at one of its addresses**, looks exactly like a wiped member, and becomes one.
- **Seeds that are all wiped, and that no member can reach,** look like a new cluster, and `seam init` will found one. `--cluster` prevents both of these.
- **An etcd client** talks to whichever cluster has the address that it was given. Each response names the cluster, but etcd's clients do not check it.
  Seam's own client does. A certificate authority for each cluster keeps them all apart.
- **Which cluster a new Go client was meant for**, unless `Config.Cluster` says. It takes the one that two of its endpoints name, and waits if those that answer all disagree.
  It follows another cluster that has two of its addresses, or that has the only one to answer within a second.
- **Which copy is the better one.** If the original is stopped or cut off when its copy arrives, the copy takes its place, as
  a restored disk would, and the original's folder is kept for the operator. A node that has heard nothing of the copy may still admit the original; but a replica that has logged the copy's incarnation no longer counts the original (R19).
  Copies that arrive one after another while their originals are silent are so many restored disks. Once they are a majority of a range, [writes can be lost](../../docs/promises.md), unless they are known to be old before the range has recorded the first.
- **Whether a copy is old, to a node that has heard nothing of its store since the copy was made.** To that node the copy is an heir, and an operator's word to it counts.
  Two new nodes that meet each other first are such nodes. If these reach both sides, they can carry one side's word to the other: a forced removal or a tenure.
  A node that restarts forgets the last ten seconds of what it heard. So never connect a restored cluster to the network of the one that it was copied from.
- **Which side of a fork is the copy**, if the originals were copied while they were off, and both sides then began new incarnations. Each has all that the other began with, so neither is outdated.
- **Which side of a fork a new client belongs to**, if only one side answers, or the other is half a second slower. It stays with that side. The `seam` commands that operate a cluster believe the endpoint that answers first. So never start backups at addresses that a running cluster's clients were given.
- **Whether a damaged folder is a backup**, if it starts at the address that it remembers, the only peers that answer are backups too, and its original does not run there. Its store is then declared gone.
- **Whether two replicas are wrong alike**, if the third is damaged before a consistency check has compared them. Its folder is then released like any other.
- **Whether a store that a salvage cannot reach has really stopped.** Two such stores are still a majority of their old ranges, and [serve the old cluster's clients](../../docs/salvage.md#the-old-cluster) until they hear of its end.
